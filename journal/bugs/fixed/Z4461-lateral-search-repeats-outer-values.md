# Z4461. An outer LIMIT made a lateral search by a column of few values hang
Status: fixed
Found by: an independent tester (a model), on the attempt to fix K17
Test: `CornersTest.aSortedSubqueryUnderALimitRunsOnceForEachOuterValue`

On 200,000 rows of ten days, `LATERAL (... WHERE b.day < a.day ORDER BY ... LIMIT 1)` under a `LIMIT 10` was cancelled after 15 s. It had taken 1.7 s. No release had the fault.

**Cause.** The attempt at [K17](../K17-subquery-makes-every-pair.md) ran the subquery for one outer row after another, to spare pairs. The usual plan runs it once for each distinct value: here ten times.

**Fix.** The attempt is undone. Choosing by the number of distinct values was considered, but the planner's estimate is only an upper bound, which can be the table's rows. A wrong guess would hang again.

**Cost.** K17's sorted search tries every pair again, as in 0.4.0.
