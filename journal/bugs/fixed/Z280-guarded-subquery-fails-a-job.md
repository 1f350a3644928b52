# Z280. After a lost race, a job runs a subquery that its CASE guards

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobCommitsAfterARaceThatTouchedNoneOfItsRows`

[Z78](Z78-moved-job-reads-emptied-source.md)'s fix took a value with a call apart, and so hashed its subqueries for every row. The job failed with an error that its statement cannot raise.

Each subquery now stays under the conditions of its `CASE`, `coalesce` or `WHEN` clause. One whose guard is a sample or `random()` still goes without it.
