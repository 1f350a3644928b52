# Q4. Two `random()` or `gen_random_uuid()` that look alike are one draw
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `DialectTest.cornersAgree` (draws.sql), `CallCountTest.makesTheStatedCalls` (samples.calls)

Under DISTINCT, two `gen_random_uuid()` gave one value. So did equal subqueries, sort keys of aggregates and set-returning functions, since many steps compute equal terms once.
`Draws` now numbers every draw of a statement as it is bound, which replaces the special case for aggregates. Where HAVING, ORDER BY or the select list repeats a key, the
numbers are ignored, as PostgreSQL does.

Samples had the same fault, which showed while reading for this fix. They were numbered for each distinct term, so two WITH steps that sampled one column both had number 1,
and became one call once the column's aliases were removed. They now share the statement's numbering, and such a query pays for both samples.
That first broke how `ai_error` finds its call: see [Z111](Z111-tested-sample-drawn-again.md).
