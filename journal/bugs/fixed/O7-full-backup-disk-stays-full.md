# O7. After one backup fills its disk, every later one fails, though it would fit
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.whatAFailedRunCopiedInVainIsDeletedBeforeTheNextCopiesAnything`, `BackupTest.aRunWhoseCopiesALaterOneDeletedDoesNotFinish`

A run that failed left the copies of a table that was then dropped. Only a run that succeeded deleted anything, and none could.

A run now first discards unfinished uploads, and deletes what neither the last backup nor its own version has. That could take files from
under a run that is still alive, which would then publish a backup with holes. So before it deletes, a run takes the next inventory's number
with an empty file, which needs no space, and the other run fails with 40001.
