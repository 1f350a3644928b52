# Z410. Other LIMITs that ask about every row
Status: fixed
Found by: a reviewer (a model), on where the manual is weaker than the promises
Test: `MovedCallsTest.aLimitStopsCallsWhereNoCountOfRowsIsSureToBeEnough`, `LimitShapesTest`, `RandomLimitsTest`, `LimitTest.aLimitStopsCallsOnBothSidesOfAFullJoinAndInASubqueryOfAUnion`

The promise excuses only sorting or grouping by an answer. [The manual](../../../docs/guide/explain.md#limits) lists more shapes, and [K9](K9-limits-that-ask-about-every-row.md) and
[M8](M8-more-limits-that-stop-nothing.md) cover only some of them. Over 3,000 rows, of which a fifth pass, `LIMIT 10` made these calls:

| Query | Calls |
|---|---|
| A plain model predicate | 51 |
| A `FULL JOIN` with a model predicate on each side | 3,058 |
| A `UNION`, one of whose branches has an `EXISTS` with a model predicate | 3,000 |
| Such an `EXISTS` under an `OFFSET` in another order | 3,000 |

The rows are right, and `EXPLAIN` warns of each. The manual's cases of a very large join and of a view that hides rows were not run.

**Fixed.** A `FULL JOIN` on an equality, and a `UNION` or `UNION ALL` under any filters, values and `DISTINCT`. See [held calls](../../held-calls.md).

**Fixed later.** No count of a branch's rows is sure to be enough under `EXCEPT`, `INTERSECT`, a join, an aggregate or an `OFFSET` in another order. Those now list their [candidates first](../../candidates-first.md). The tests failed before. No tester has tried this fix. What remains is [Z3581](../Z3581-plans-without-candidates.md) and [Z3582](../Z3582-limits-over-large-tables.md).
