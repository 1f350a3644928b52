# Z432. An incremental load with `WHERE at > (SELECT last_loaded())` is refused
Status: fixed
Found by: an independent tester (a model), on the fixes of restores, the audit, functions and views
Test: `VolatileFunctionsTest.otherWritesGoThrough`

The fix of [Z341](Z341-volatile-function-misses-its-own-rows.md) caused this, and no release had it. It looked only at the innermost clause, which is a select list in any subquery.
A call now counts only if its result reaches a written row, as that entry tells.
