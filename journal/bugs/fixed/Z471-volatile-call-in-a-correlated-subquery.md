# Z471. A volatile function in a correlated subquery, in LATERAL or in FROM still stores duplicates
Status: fixed
Found by: an independent tester (a model), on the fixes of races and replays
Test: `VolatileFunctionsTest.aWriteThroughACorrelatedSubqueryOrFromIsRefused`

`INSERT INTO t SELECT (SELECT next_no(s.c)), c FROM s` stores 1, 1, 1, and so do a call in `FROM` and one in a nested `VALUES`. PostgreSQL's values were reasoned from its rules, and not run.

[Z341](Z341-volatile-function-misses-its-own-rows.md)'s guard took a query without `FROM` to run once, which a correlated one does not, and did not count a call in `FROM`. That entry has the fix, which refuses these writes.
