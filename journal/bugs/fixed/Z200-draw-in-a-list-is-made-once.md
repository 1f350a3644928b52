# Z200. A draw in the select list of an `IN` or `ANY` subquery is made for the outer row
Status: fixed
Found by: a developer (a model), trying to break the fix of Z126
Test: `DialectTest.cornersAgree` (draws.sql), `CallCountTest.makesTheStatedCalls` (samples.calls)

**How it showed.** `0.001 > ANY (SELECT random() FROM big)` was false over 200,000 rows, and `id IN (SELECT (random() * 100)::int FROM big)` kept 2 rows of 100.
A sample of a constant prompt was likewise taken once for each outer row.

**Cause.** The select list is bound into the comparison. The planner then gave each draw to the side whose columns it used, and to the outer side if it used none.

**Fix.** The binder computes a select list that draws in the subquery itself. It costs the samples that the query asks for.

Other forms were fixed later, at the root: see [where draws belong](../../where-draws-belong.md).
