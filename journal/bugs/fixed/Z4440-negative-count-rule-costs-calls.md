# Z4440. A model predicate in the ON of a lateral LIMIT was asked before a plain WHERE
Status: fixed
Found by: an independent tester (a model), on the attempt to fix Z3561
Test: `NegativeCountsTest.aCountCostsNoCall`

`JOIN LATERAL (... LIMIT c.n) s ON ai_filter(...) WHERE s.v > 1` made 1,000 calls where it had made 20, though no count was negative. No release had the fault.

**Cause.** To carry rows with a negative count, the attempt at [Z3561](Z3561-negative-count-behind-a-condition.md) made the join a left join, and the WHERE `negative OR s.v > 1`. That could no longer go below the call.

**Fix.** The attempt is undone. The test's four cases failed before that.
Leaving out only joins with a call in their ON was considered. But the tester's generated queries also showed extra calls with the predicate in the WHERE, and [Z4441](Z4441-lateral-on-does-not-spare-a-count.md) needs no call at all.

**Cost.** The errors that the attempt had added are missing again, as in 0.4.0.
