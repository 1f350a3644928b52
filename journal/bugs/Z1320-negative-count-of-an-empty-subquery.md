# Z1320. A negative count for an outer row is no error if its subquery has no rows
Status: open
Found by: an independent tester (a model), on LIMITs whose count differs for each outer row
Test: `MovedCallsTest.aNegativeCountFailsThoughItsSubqueryHasNoRows`

`LATERAL (... LIMIT c.n)` with a negative `n` fails with 2201W only if the subquery has a row for that outer row. PostgreSQL fails either way. It needs no model call.

**A fix would** test the count on the outer rows, and not only on the subquery's.
