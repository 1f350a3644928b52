# Z123. A job that loses a race fails for good if a source lost a column that the job never reads

Status: fixed
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aJobGoesOnIfASourceLosesAColumnThatItDoesNotRead`

The fix of [Z71](Z71-moved-job-binds-other-columns.md) needed all of a source's first columns in their places, and failed with 40001
otherwise. The earlier release committed.

Since the fix of [Z78](Z78-moved-job-reads-emptied-source.md), a job reads its sources as at `SUBMIT`. The reading that it compares
with maps columns by field id, and needs only those that the plan scans. If one of those is gone, the source counts as replaced.
