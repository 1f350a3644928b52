# Z4441. A lateral LIMIT failed for a negative count that its ON leaves out
Status: fixed
Found by: an independent tester (a model), on the attempt to fix Z3561
Test: `NegativeCountsTest.aCountDoesNoHarmIfItsSubqueryCanBeSpared`, the cases with `ON n > 0`

`JOIN LATERAL (... LIMIT a.n) s ON a.n > 0` failed with 2201W, where PostgreSQL gives rows.

**Cause.** The ON of an inner lateral join goes down to the outer rows only after decorrelation. By then the attempt at [Z3561](Z3561-negative-count-behind-a-condition.md) had made it a left join, whose condition stays. So the subquery ran for the negative counts.

**Fix and cost.** The attempt is undone, as for [Z4440](Z4440-negative-count-rule-costs-calls.md). Two of the cases were run before that, and failed.
