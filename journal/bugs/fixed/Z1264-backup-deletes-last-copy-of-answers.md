# Z1264. A backup deletes the last copy of a lost file of answers
Status: fixed
Found by: an independent tester (a model), on reading the code of backups
Test: `BackupTest.aBackupKeepsTheLastCopyOfAListedFileThatTheStoreHasLost`

A backup took a file that the store had lost for one that was merged away, and deleted its own copy. One run can hold 8 GB of paid answers.

A backup now checks the store's manifests first, and fails if they miss a file that the last backup has.
