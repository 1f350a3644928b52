# Z1440. A `LATERAL` item can test the count of a join with `recall`

Status: fixed
Found by: an independent tester (a model), on joins with recall
Test: `RecallSiteTest.isRefusedWhereAMissCouldMakeAFalseRow`

`LATERAL (SELECT WHERE n = 1)` or `generate_series(n, 9)` over a count of matches was allowed, so a missed pair could make a false row. Only the join's condition was checked for such totals. Its right side now is too.
