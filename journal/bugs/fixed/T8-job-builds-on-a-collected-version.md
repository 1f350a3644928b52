# T8. A job commits a deleted manifest after its coordinator froze beside VACUUM
Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `MergedCommitsTest.aJobIsRefusedOnceTheVersionThatItMergedOntoIsCollected`

A job's commit skipped the check against the collector's horizon, since its snapshot is pinned. But a job that loses a race builds on a later version of its
target, which no pin held. If the collector did not hear from the job's coordinator, it could delete a manifest of that version, and the job committed it.

A transaction now remembers the oldest version that it has merged onto, and a pinned job is checked by that version, as any other transaction is by its own.
The 40001 is a setback, after which the job starts again from its pieces. While it commits, a job also holds the newest version, so that the check seldom fails.
