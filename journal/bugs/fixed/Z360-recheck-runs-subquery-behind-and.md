# Z360. After a lost race, a job runs a subquery that its AND or OR guards

Status: fixed
Found by: an independent tester (a model), on the fix of Z280
Test: `OvertakenJobsTest.aJobCommitsAfterARaceThatTouchedNoneOfItsRows`

[Z280](Z280-guarded-subquery-fails-a-job.md)'s fix kept only the guards of `CASE` and `coalesce`, so the test's jobs failed with "division by zero".

An operand's subqueries now stay under the operands before it, in the planner's own order and by its own rule, which `Lazy` supplies. That includes
a NULL operand in the condition of a `CASE`, which keeps the later ones out although it does not decide the value of the `AND`.
