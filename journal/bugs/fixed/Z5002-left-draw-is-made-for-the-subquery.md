# Z5002. A draw to the left of `IN`, `ANY` or `ALL` is made for the subquery's rows
Status: fixed
Found by: an independent tester (a model), checking the promises of 0.5.0
Test: `DialectTest.randomValuesAreDrawnAsOftenAsInPostgres`, `CallCountTest.makesTheStatedCalls` (samples.calls)

`random() < ALL (SELECT rate FROM settings)` kept all rows or none.

**Cause.** The left side used no column, so the comparison seemed to use only the subquery's, and all of it moved there.

**Fix.** [The left side is computed first](../../where-draws-belong.md), for each outer row that needs it.
