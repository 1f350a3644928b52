# Z483. A key computed for the outer rows loses the protection of a higher condition
Status: fixed
Found by: an independent tester (a model), on the planner's fixes
Test: `CornersTest.aConditionHigherInTheSubqueryProtectsItsKey`

**How it showed.** `(SELECT max(g) FROM t WHERE id = v::int - (SELECT ...) HAVING kid = 0)` gave 22P02 for an outer row whose `kid` is 1. So did a `WHERE` above a `LIMIT`. PostgreSQL answers both.

**Cause.** The fix of [Z202](../Z202-subquery-in-a-correlated-key.md), `ComputeKeysOutside`, looked for a key below any filter, but guarded it only with the conditions of the key's own filter.

**Fix.** A key that can fail stays where it is if its subquery has a filter above it.

**Cost.** Such a subquery tries every pair, as it did before Z202's fix.
