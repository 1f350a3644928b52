# Z3443. After a backup that overlaps a compaction, later backups of a sound store fail
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BackupFaultsTest.aBackupThatHoldsBothARunAndItsInputsCanDropTheInputs`

A regression from the fix of Z2560, in no release. One backup can hold both a series' parts and the run that they went into, and only a run that was new counted as a successor.
[Z3445's fix](Z3445-backup-takes-new-answers-for-lost-ones.md) looks inside the run instead. The test was seen to fail first.
