# Z6406. Hedges of fused requests pass a LIMIT's bound
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `FusedRequestsTest.hedgesOfFusedRequestsStayWithinALimitsSlack`

With `fuse_questions`, hedges can pass a `LIMIT`'s bound: 362 calls where 316 are allowed. Turn hedging off.

**Cause.** Each call site has the whole slack, and each hedge carries every site's question.

No fix has been tried.
