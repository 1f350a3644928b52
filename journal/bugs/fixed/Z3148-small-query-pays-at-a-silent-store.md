# Z3148. A small query buys stored answers again after 10 s of a silent store
Status: fixed
Found by: a reviewer (a model), on the records of fixes
Test: `OutcomesTest.aSmallStatementOutwaitsASilentStoreAndBuysNoStoredAnswer`

This is what the fix of [Z2018](Z2018-small-query-pays-during-a-load.md) left. If a load of stored answers stood still for 10 s, a statement took that for a miss, paid again, and could store another answer. So did one whose read of an answer failed for 4 s, or whose worker's index had failed. Jobs did too.

All three ended in `Search.unknown`, which now looks again each second. A job waits, and a query fails with 58030 after a minute. That replaces the gate's own second wait. A query that could use no stored answer still goes on, and a damaged file's answers are still bought again.

A job would then have waited for ever at one worker that is cut off from the store, so a worker whose load stands still gives up its shards.

**Cost.** A query about new texts also fails while the store cannot say that they are new. The test was seen to fail. No tester has tried this.
