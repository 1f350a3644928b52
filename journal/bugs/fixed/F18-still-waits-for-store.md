# F18. A job that advances goes on saying that it waits for the store

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `SchedulerTest.aJobThatAdvancesAgainNoLongerWaitsForTheStore`

The reason was cleared only when a piece finished, which can take minutes. It is now also cleared once a piece that began after
the failure has processed a row.
