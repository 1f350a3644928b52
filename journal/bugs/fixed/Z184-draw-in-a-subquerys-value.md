# Z184. A job with a draw in the value of a scalar subquery fails after a race

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobOfAnyShapeSparesRowsThatWereAddedToOrErasedFromBothTables`

`SET a = (SELECT body || gen_random_uuid() ...)` failed with 40001, "it picks its rows by chance". [Z78](Z78-moved-job-reads-emptied-source.md)'s
fix hashed a subquery whole. If its value has a call or a draw, it now hashes the columns that the value is made from.
