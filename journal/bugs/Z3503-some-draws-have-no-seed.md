# Z3503. A resumed job still draws some samples anew
Status: open
Found by: the developer who fixed Z3048
Test: `RestoredStoreTest.aJobSamplesThePartnersOfEachRowAsBefore`

The seed of [Z3048](fixed/Z3048-resumed-job-samples-anew.md) needs the origin of each row. An independent tester (a model) found that it missed a join's `ON` too (Z3705).

**Fixed** for uncorrelated subqueries, an inner join's `ON`, and draws above a `WITH` query or a view. Of their three tests, that of a subquery was seen to fail first for this reason. In such a job, `WITH` queries now carry their rows' origins.

**Open**, and not tried:
- A correlated subquery, the right side of `LATERAL`, an outer join's `ON` and a recursion would need the outer row's origin too.
- Rows of CSV, JSON and PostgreSQL have none. Knowing them by their contents would read and sort every column.
- A refresh knows its rows by plans that a seed would change.

Two of the new tests failed with the fix too, since another test of the class had cleared the stored answers. That one now runs last.
