# Z2208. After a job with a deadline, a night that only retries failed rows fails
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `DeadlinesTest.aNightThatOnlyRetriesFailedRowsBuysEachOnceAndCommits`

A batch's failures left no marks, so the next night saw 150 new failures in a row. They now pass the live judge, and a batch's values count as bought. See [second opinions](../../second-opinions.md).
