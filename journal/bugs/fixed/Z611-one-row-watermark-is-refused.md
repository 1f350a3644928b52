# Z611. A volatile function in a query of one row is refused if that has a FROM, WHERE or LIMIT
Status: fixed
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders
Test: `VolatileFunctionsTest.aWatermarkFromAQueryOfOneRowGoesThrough`

`INSERT ... SELECT id + mark FROM other, (SELECT next_id() AS mark LIMIT 1) w` gives 0A000, and gave PostgreSQL's rows before. So do a view over a table of one row, and `sum(next_id()) OVER ()`.

[Z341](Z341-volatile-function-misses-its-own-rows.md)'s tracing takes any query with more than a select list to have many rows, and the guard counts the rows that are written, not those of that query.

Z341's last design allows a query that has one row by its form: no `FROM`, `LIMIT 1`, or an aggregate without groups. A table that happens to hold one row, and a window's argument, stay refused on purpose, as the manual says.
