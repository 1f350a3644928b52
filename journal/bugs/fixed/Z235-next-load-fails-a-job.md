# Z235. The next load's rows fail a job, and are paid for by it

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.anErrorInTheNextLoadIsNotTheJobs`, `OvertakenJobsTest.aJobBuysNoValuesForTheNextLoad`

The later reading of [Z78](Z78-moved-job-reads-emptied-source.md)'s fix runs over a staging table's next load. A bad value there failed the job with 22P02, and a call under
`DISTINCT` was made for all of its rows, which gave 53400.

A reading that fails on its rows now confirms nothing. One that would buy values runs only if the job would fail without it.
Otherwise the other writer's rows are left alone, as if the job had come first. A model predicate is still paid for on new rows.

Reading only stored answers was rejected: a missing one is NULL, which under `NOT EXISTS` would confirm a deletion.
