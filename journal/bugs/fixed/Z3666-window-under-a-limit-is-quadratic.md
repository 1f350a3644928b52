# Z3666. Under a LIMIT, a window took quadratic time in one large partition
Status: fixed
Found by: an independent tester (a model), on the fixes of LIMIT
Test: `MovedCallsTest.aWindowUnderALimitTakesNoQuadraticTimeInOneLargePartition`

A regression from [candidates first](../../candidates-first.md), never released. With half of 10,000 rows in one partition, `count(*) OVER` took 16 s in place of 0.2 s. Each row tried its whole partition, and the planner had judged by the average one.

The rows of a partition now share its total. A running total is judged as if one partition had all the rows, so above about 300 it keeps the streaming plan ([Z3581](../Z3581-plans-without-candidates.md)).
`row_number()` was linear, but each row repeated the trials under way, of which there are now at most 2,048 in place of 16,384. It stays slower than streaming.
The test was not run before the fix, and no tester has tried it.
