# Z232. A job with an unordered string_agg fails after a race, though none of its rows changed

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.theOrderOfAnAggregatesRowsIsNoChange`

The aggregate's value is part of a change's hash in [Z78](Z78-moved-job-reads-emptied-source.md)'s fix, and its order differed in each reading, so the job failed with 40001.

`SortedLists` sorts such lists in the readings. The job's own run keeps its order, since sorting would misalign two arrays of one
group. So it cannot find a contested change by its hash, and fails with 40001 if there is one, naming `ORDER BY`.
