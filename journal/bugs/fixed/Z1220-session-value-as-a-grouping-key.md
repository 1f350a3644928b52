# Z1220. `current_user` keeps its value in a grouping set that lacks it
Status: fixed
Found by: an independent tester (a model), on earlier testers' fixes
Test: `DialectTest.whatUsersOfOtherEnginesReportAgrees`

[Z945](Z945-current-date-as-a-grouping-key.md)'s fix covered only the time. Under `ROLLUP (current_user)`, `current_user IS NULL` was false in the total row. So it was for `current_setting`, `current_schema` and the other
functions that the binder computes, since each became a literal.

**Fix.** In a query with several grouping sets, such a value is numbered by its function and arguments. It then matches the same call, and no equal constant. Other queries' plans are unchanged.
