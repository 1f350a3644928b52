# Z264. A LIMIT whose count is a subquery is paced as `LIMIT 1` until a row passes
Status: open
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `MovedCallsTest.aLargeComputedLimitAsksAboutManyRowsAtOnce`

**How it showed.** Over 2,000 rows that a model rejects, `LIMIT (SELECT 5000)` took 39.5 s, and `LIMIT 5000` 5.2 s. The calls are the same.

**Cause.** The fix of [K9](fixed/K9-limits-that-ask-about-every-row.md) reads the count from the first row that passes. Until then the promise allows only its slack to be under way. The fix stays, since without it such a LIMIT pays for the whole table.

**A fix would** give the `Cutoff` node the count as a second input. None has been tried.

The form of [candidates first](../candidates-first.md) does not take such a LIMIT yet ([Z3581](Z3581-plans-without-candidates.md)).
