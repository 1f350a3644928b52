# Z3041. A restored run that had not started inserts its rows twice
Status: fixed
Found by: an independent tester (a model), on restored jobs
Test: `OutsideCommitSimulationTest.aRestoredRunThatHadNotStartedLooksAtAllCommitsSinceItsTick`

A schedule's run could not reach its lake, was backed up, and was resumed and committed. After the lake's upkeep, the restored run committed again: 200 rows for 100.
[Z1460](Z1460-restored-job-repeats-its-write.md)'s check covers the commits since the job read its target, and this run read it only after the restore.

**Fix.** `RESUME JOB` notes that. Such a run must account for every commit after the last snapshot that is 15 minutes older than its tick, or it fails with 08007. One that creates a table always fails so, since its original may have had another folder.

The test was seen to fail first. No tester had tried the fix when this was written.
