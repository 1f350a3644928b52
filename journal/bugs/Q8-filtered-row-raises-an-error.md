# Q8. A row that a subquery filters out still raises an error
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `CornersTest.aRowThatASubqueryFiltersOutRaisesNoError`

**How it showed.** `WHERE kid = (SELECT ...) AND v::int > 5` failed on a row of another `kid`. `MATERIALIZED`, `OFFSET 0` and `EXCEPT` did not guard
the cast either. PostgreSQL answers all of them.

**Cause.** Plain conditions go before those with subqueries, and `PushDownFilters` moves terms that can fail below joins and aggregates.

**A fix would** push such a filter down in a form that lets failing rows pass, and test it again above. A barrier would keep cheap filters above model
calls. None has been tried.
