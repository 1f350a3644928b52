# Z123. A job that loses a race fails for good if a source lost a column that the job never reads

Status: open
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aJobGoesOnIfASourceLosesAColumnThatItDoesNotRead`

The fix of [Z71](Z71-moved-job-binds-other-columns.md) needs all of a source's first columns in their places, and fails with 40001
otherwise. The earlier release committed.

It would have to know which columns the job reads, and map them by field id. Found too late to try. The fix stays, since this is a
clear error and Z71 lost rows.
