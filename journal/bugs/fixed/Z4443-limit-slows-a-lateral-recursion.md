# Z4443. A LIMIT made a finite lateral recursion hundreds of times slower
Status: fixed
Found by: an independent tester (a model), on the attempt to fix Z3563
Test: `ListOrderTest.aLateralRecursionRunsOnceForAllOuterRows`

A lateral recursion of 360 rounds for 1,000 rows, under `WHERE m = 360 LIMIT 1000`, was cancelled after 40 s. It had taken 0.1 s. No release had the fault.

**Cause.** The attempt at [Z3563](Z3563-long-list-in-second-place.md) ran the recursion for one outer row after another. So 360 rounds of 1,000 rows became 360,000 rounds of one row, and each starts a task.

**Fix.** The attempt is undone. Commit 55bb86b2 had already allowed only ten runs under a condition, which spares the tester's query. But the planner does not know the rounds, so a deep recursion could still take ten times as many.

**Cost.** A LIMIT with no `ORDER BY` again keeps any rows of a lateral recursion, as in 0.4.0.
