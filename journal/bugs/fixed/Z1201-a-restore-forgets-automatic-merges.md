# Z1201. A restore forgets that a table was merged automatically
Status: fixed
Found by: an independent tester (a model), on automatic merges
Test: `BackupTest.aRestoredJobCommitsThoughItsFilesWereMerged`

A restore wrote each table's catalog entry afresh, without `everMerged` and `mergedFrom`. So conflicts were judged by files again, which brought back [Z664](Z664-a-merge-makes-two-writers-conflict.md) until the next merge.
A resumed job also took a merge for another writer's change, and lost its commit to it. No row was lost.

**Fix.** `TableEntry.relocated` keeps both.
