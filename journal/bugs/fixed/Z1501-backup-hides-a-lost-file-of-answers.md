# Z1501. A backup hides the loss of a file of answers
Status: fixed
Found by: an independent tester (a model), on the fix of Z1311
Test: `BackupTest.aListedFileThatWasNeverBackedUpIsStillMissedAfterARestore`

A store that had lost its segments of replacements was backed up and restored. The original failed statements by the files' names. The copy gave 300 of 300 rows the replaced answers. That broke promise 9.

**Cause.** Backups [leave manifests out](Z1263-sound-backup-fails-verify.md), and nothing else knew of the files.

**Fix.** A manifest that names a missing file is copied. `verify` then reports the file in the backup, and the restored store behaves as the original does.
If that model's answers are compacted during the backup, the copy may also name files that were only merged away.

Failing the backup was rejected: a file that cannot be put back would stop the backups of every table.
