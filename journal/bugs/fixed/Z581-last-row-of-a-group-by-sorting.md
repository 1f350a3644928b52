# Z581. A function that finds its group's last id by `ORDER BY ... LIMIT 1` stores duplicates
Status: fixed
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders; another found it as Z612
Test: `VolatileFunctionsTest.aFunctionThatFindsItsGroupsLastRowBySortingIsRefused`

With the body `SELECT id + 1 FROM t WHERE n = g ORDER BY id DESC LIMIT 1`, one `INSERT` stored 3, 3 where PostgreSQL stores 3, 4. [Z341](Z341-volatile-function-misses-its-own-rows.md)'s guard takes a body with no aggregate, and a column for an argument, to look up one row.

Counting a sort as an aggregate would also refuse a look-up of the row before, as in filling gaps. Z341's last design refuses both, unless the function is `STABLE`.
