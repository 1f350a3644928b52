# Z611. A volatile function in a query of one row is refused if that has a FROM, WHERE or LIMIT
Status: open
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders
Test: `VolatileFunctionsTest.aWatermarkFromAQueryOfOneRowGoesThrough`

`INSERT ... SELECT id + mark FROM other, (SELECT next_id() AS mark LIMIT 1) w` gives 0A000, and gave PostgreSQL's rows before. So do a view over a table of one row, and `sum(next_id()) OVER ()`.

[Z341](Z341-volatile-function-misses-its-own-rows.md)'s tracing takes any query with more than a select list to have many rows, and the guard counts the rows that are written, not those of that query. The tracing is kept, since the duplicates that it refuses were silent. No fix was tried.
