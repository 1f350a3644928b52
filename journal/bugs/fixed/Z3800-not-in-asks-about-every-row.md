# Z3800. NOT IN over a model-filtered WITH query asked about every row under a LIMIT
Status: fixed
Found by: an independent tester (a model), on LIMIT
Test: `MovedCallsTest.aLimitStopsAPredicateThatIsAlsoInItsNotInList`

A regression from [candidates first](../../candidates-first.md), never released: 10,000 calls, where 0.4.0 made 29. `StoppedByLimits` compared which written calls each plan leaves unstopped. A cheap copy in the streaming plan excused one that asked about the whole table.

**Fix.** It also compares their estimated inputs, and keeps the streaming plan if the other has over twice as many. Such a query has the gaps of [Z3581](../Z3581-plans-without-candidates.md).

**What failed.** Asking also for more copies changed nothing, and the test made 6,000 calls.
