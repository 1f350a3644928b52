# PR12. A computed constant that is a grouping key makes other expressions NULL
Status: fixed
Found by: an independent tester (a model), from public reports about other engines
Test: `DialectTest.whatUsersOfOtherEnginesReportAgrees`

With `GROUP BY ROLLUP (k)` and `60*60 AS k`, `sum(n)*(60*60)` was NULL in the total row. The binder replaced any part that equalled a key, unless it was a literal. PostgreSQL folds constants first.

`Grouping.isConstant` now decides for both parts and whole select items. It also counts `now()` and the like, which PostgreSQL 16 does not fold, and so makes NULL there.
