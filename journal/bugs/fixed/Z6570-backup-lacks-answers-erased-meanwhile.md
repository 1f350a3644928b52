# Z6570. A backup lacks the answers that a later commit erases, and replaces a good one
Status: fixed
Found by: an independent tester (a model), on backups under load
Test: `BackupFaultsTest.aBackupHasItsModelsAnswersWheneverALaterCommitErasesThem`

A view and its model were dropped while a backup copied tables. The backup succeeded, with the view and none of its 40 random answers, and deleted the last backup's copies of them.

**Cause.** A run reads the catalog first and the answers last, and the cluster erases retired answers within seconds. The run then excused any file that the newest catalog no longer knew, though the catalog that it saved still did.

**Fix.** Before it writes its inventory, a run reads the newest catalog. If that has retired a namespace of the saved one, or dropped a file of job history that was not copied, the run begins again from there.
It does not read again the files that it has just copied or checked, so each attempt is shorter than the last. After 20 it fails with 40001, and the last backup stands. The excuse is gone.
The test erases the answers at seeded requests of a run, and failed first.

Keeping the last backup's copies was rejected, since they lack what was bought since. Holding the erasure back would need a pin, and a backup may not write to the store.

**Cost.** One more read of the catalog, and another listing of all files for each attempt. A backup that meets a mistaken `DROP` is of the version after it, like one that began a moment later.
