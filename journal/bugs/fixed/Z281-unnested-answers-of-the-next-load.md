# Z281. A job pays for the next load if it unnests its answers, or has them under a window

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobBuysNoValuesForTheNextLoad`

The fix of [Z235](Z235-next-load-fails-a-job.md) knew answers as values only under an aggregate, a set operation or a shared query, and the test's job failed on its budget.
It now counts every use but a filter's or a join's.
