# Z326. In a restored store, a dropped table that a job kept is never erased

Status: fixed
Found by: an independent tester (a model), on backups and erasure
Test: `BackupTest.aDroppedTableThatARestoredJobKeptGoesAfterTheJob`

Restored folders lack the new store's mark, so a collection deletes from them only once it has adopted them, which it does for those that the catalog names. If
the job ended before the first collection, nothing named the folder, and the test found its files still there two days later.

The restore's first commit now adopts every folder that it copied.
