# Z4160. A finite UNION recursion ran once for each outer row
Status: fixed
Found by: an independent tester (a model), on the fix of Q3
Test: `AllPairsTest.aRecursionThatEndsInACycleRunsOnceForAllOuterRows`

A regression from [Q3](../Q3-limit-misses-an-endless-recursion.md)'s fix, never released. `SELECT 1 UNION SELECT (i + 1) % 7` has no condition, and was taken for endless. An `EXISTS` over it passed 15 s, where it had taken 0.1 s.

Under `UNION`, a step now counts as endless only if it adds a constant to a column. Other endless ones are Q3's again. The test was not run before the fix, and no tester has tried it.
