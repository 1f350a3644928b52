# Z6351. A worker that froze in a merge writes erased rows back after `VACUUM`
Status: fixed
Found by: an independent tester (a model), on merges on workers
Test: `AutomaticMergeTest.aWorkerLeavesNoFileOnceNobodyWaitsForIt`

A worker read a merge's files, and froze. A row was deleted and vacuumed. The worker woke, and uploaded a file with that row.

**Cause.** A merge ran to its end, whatever had become of its caller, whose snapshot alone holds `VACUUM` back.

**Fix.** The worker asks the leader whether it still waits, before the upload and after it. If not, or if no answer comes, it deletes the file and its indexes.
A text index's file has the same name on any worker, so it cannot go for that reason. The worker deletes it if its data file has gone; no test covers that.

**Cost.** Two messages for each merged file, and one request for each indexed one. A worker that is killed between a late upload and the deletion leaves the file to the next collection.
Statements that write have the same fault, which [stays open](../Z7000-late-statement-writes-erased-rows.md).
