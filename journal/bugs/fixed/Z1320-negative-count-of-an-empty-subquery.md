# Z1320. A negative count for an outer row is no error if its subquery has no rows
Status: fixed
Found by: an independent tester (a model), on LIMITs whose count differs for each outer row
Test: `MovedCallsTest.aNegativeCountFailsThoughItsSubqueryHasNoRows`, `MovedCallsTest.aNegativeCountDoesNoHarmInARowThatIsLeftOut`

`LATERAL (... LIMIT c.n)` with a negative `n` failed with 2201W only if the subquery had a row for that outer row. PostgreSQL fails either way.

**Fix.** `CheckRowCounts` also tests the count on the outer rows, after their filters. [Z3220](Z3220-negative-count-with-no-rows.md) has the counts that it leaves alone. An independent tester (a model) then tried a few statements, and found no fault.
