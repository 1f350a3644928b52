# Z3445. After a model's folder of answers is lost, the next backup deletes the only copies
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BackupFaultsTest.aRunCountsAsASuccessorOnlyIfItHoldsTheAnswers`

The manifest lies in the folder that it guards. Without its word, any run that was new since the last backup passed for a lost file's successor, if it had the shards and a later expiry. A day's work always makes such a run.

**Fix.** Unless the manifest names the merge, or the successor is of the same series, the backup reads a few unexpired answers from its own copy of the file, and looks for each in the runs that it has copied.
It takes the first eight, and eight from any shards that no run has. That replaces two guesses: that a new run is a successor, and that a manifest which has begun to forget merges may have had any. [The design](../../backups-by-proof.md).

**Cost.** A few small reads for each such file. A sample is no proof: a lost file passes if just those texts were all bought again. The three seeds that lose answers failed before the fix.
