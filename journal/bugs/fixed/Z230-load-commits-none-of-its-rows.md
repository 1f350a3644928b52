# Z230. A load that loses a race commits none of its rows if its staging table is gone

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobFailsRatherThanDropItsOwnChangeOrAnothers`

Each inserted row held `max(batch) + 1` of the target, so all differed from the first reading. In the first version of [Z78](Z78-moved-job-reads-emptied-source.md)'s fix, a lost source
confirmed no insertion, but its old rows still showed that none had been displaced. The job committed 0 rows.

The fix of [Z137](Z137-reloaded-source-overwrites-new-rows.md) had cured it before the test was written, so only the tester's script was seen to fail.
The job now commits if its source was only dropped, and fails with 40001 if it was truncated.
