# PR12. A computed constant that is a grouping key makes other expressions NULL
Status: fixed
Found by: an independent tester (a model), from public reports about other engines
Test: `DialectTest.whatUsersOfOtherEnginesReportAgrees`

With `GROUP BY ROLLUP (k)` and `60*60 AS k`, `sum(n)*(60*60)` was NULL in the total row. The binder replaced any part that equalled a key, unless it was a literal. PostgreSQL folds constants first.

`Grouping.isConstant` now decides for both parts and whole select items. It leaves out `now()` and the like ([Z945](Z945-current-date-as-a-grouping-key.md)).
