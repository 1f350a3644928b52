# Q8. A row that a subquery filters out still raises an error
Status: fixed
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `CornersTest.aRowThatASubqueryFiltersOutRaisesNoError`, `CornersTest.aRowThatAJoinKeepsStillRaisesItsError`

**How it showed.** `WHERE kid = (SELECT ...) AND v::int > 5` failed on a row of another `kid`. `MATERIALIZED`, `OFFSET 0` and `EXCEPT` did not guard
the cast either. PostgreSQL answers all of them.

**Cause.** Plain conditions go before those with subqueries, and `PushDownFilters` moves terms that can fail below joins and aggregates.

**Fix.** A condition on one table that divides, parses text or the like is tested twice (`Guarded`). It still goes down to the scan, but there a row that makes it fail passes.
As written, it stays above the join, subquery or `HAVING` that may drop that row. So `MATERIALIZED` and `OFFSET 0` need no barrier, which would have kept cheap filters above model calls.
A subquery that uses nothing of a function in `FROM` now runs before that function. The tests had failed with 22P02 and 22023.

**Cost.** Such a condition is computed twice for the rows that pass it. A page with a failing row is computed row by row: 100,000 such rows took about a second.

**Not guarded.** A condition about two tables, which may be a join's key, one in the join's own `ON`, one that holds a subquery, and one above a join that calls a model. The manual says to use `CASE` there.
