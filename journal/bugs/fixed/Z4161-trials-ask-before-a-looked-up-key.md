# Z4161. Under a LIMIT, pairs are asked about before a looked-up key is tested
Status: fixed
Found by: an independent tester (a model), on the planner's fixes
Test: `CandidateJoinTest.noPairIsAskedAboutBeforeALookedUpKeyIsTested`

**How it showed.** A sort by a subquery with `b.id = (SELECT ...) AND ai_filter(...)` made 2,024 calls under `LIMIT 10`, and 49 without it, as in 0.4.0. With `DISTINCT ON` it was cancelled after 15 s.

**Cause.** Among [candidates](../../candidates-first.md), a scalar subquery that may find two rows becomes a lookup. A condition on it was then tested after the model predicate, though it takes no answer.

**Fix.** Rows with such a condition are not listed as candidates, and keep their streaming plan.

**Cost.** A LIMIT stops their calls only where they can stream, as in 0.4.0. That is a case of [Z3581](../Z3581-plans-without-candidates.md).
