# Z3503. A resumed job still draws some samples anew
Status: open
Found by: the developer who fixed Z3048
Test: `RestoredStoreTest.aJobSamplesTheRowsOfASubqueryAsBefore`

The seed of [Z3048](Z3048-resumed-job-samples-anew.md) does not reach a subquery in an expression, the right side of `LATERAL`, a recursion, a refresh, rows of CSV, JSON or PostgreSQL, or a draw above a `WITH` query or a view.
Those have no origin where the seed is applied, or would need the outer row's too. An independent tester (a model) found the same of a join's `ON` (Z3705). No fix was tried.
