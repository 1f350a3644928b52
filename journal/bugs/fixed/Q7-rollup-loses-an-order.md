# Q7. ROLLUP loses the order of a sorted subquery
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `DialectTest.cornersAgree` (grouping-sets.sql)

`string_agg` and `array_agg` over a sorted subquery came in the table's order under grouping sets, because `SpellOutOrder` did not look through `Rel.Expand`.
It does now, so those aggregates sort their input as they do under a plain GROUP BY.
