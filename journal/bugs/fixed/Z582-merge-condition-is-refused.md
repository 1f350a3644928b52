# Z582. A MERGE with a volatile function in a `WHEN` condition is refused
Status: fixed
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders
Test: `VolatileFunctionsTest.otherWritesGoThrough`

[Z341](Z341-volatile-function-misses-its-own-rows.md)'s tracing began at the merged row, whose values are chosen by the clauses' conditions, and so took those for written values. It now begins at the values that the clauses give. No release had it.
The finder's script showed it, and passes this case now. Its other refusals are [Z611](Z611-one-row-watermark-is-refused.md).

Z341's last design refuses such a condition again, on purpose: PostgreSQL evaluates it after the earlier rows are written.
