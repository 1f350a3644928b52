# Z282. A job with DISTINCT ON fails after a race that touched none of its rows

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobCommitsAfterARaceThatTouchedNoneOfItsRows`

The job failed with 40001, "it picks its rows by chance". [Z78](Z78-moved-job-reads-emptied-source.md)'s fix lists all the rows that `DISTINCT ON` may pick, but did not look below a sort, nor into
the source of a `MERGE ... BY SOURCE`. It now does both.
