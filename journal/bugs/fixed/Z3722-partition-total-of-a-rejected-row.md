# Z3722. Under a LIMIT, a count over a partition could be 0
Status: fixed
Found by: an independent tester (a model), on the mends of LIMIT
Test: `MovedCallsTest.aRejectedRowDoesNotEmptyItsPartitionsTotal`

A regression from [candidates first](../../candidates-first.md), never released. The fix of Z3666 shared the first total of each partition. That could be a rejected row's, whose lookup has no partners. Such a row now shares nothing. `StackedLimitsTest` has no frame of a whole partition.
The test was not run before the fix, and no tester has tried it.
