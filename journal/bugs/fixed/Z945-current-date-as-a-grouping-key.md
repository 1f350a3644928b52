# Z945. `current_date` keeps its value in a grouping set that lacks it

Status: fixed
Found by: an independent tester (a model), on grouping sets, against PostgreSQL
Test: `DialectTest.whatUsersOfOtherEnginesReportAgrees`

The fix of [PR12](PR12-computed-constant-key-nulls-others.md) took the time for a constant. Under `ROLLUP (current_date)`, `current_date IS NULL` was false in the total row. `Grouping.isConstant` now leaves out terms that read the time.
