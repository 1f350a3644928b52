# G8. A limiter's 503, 529 or 402 uses up a long row's attempts
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.aLimiterThatHasNoRoomForLongRowsOnlyDelaysThem`, `GoodRowsTest.aLimiterWhoseRoomComesAndGoesOnlyDelaysLongRows`, `GoodRowsTest.aLongTextThatAloneDrawsA503FailsOnlyItsRow`

A limiter that answered long requests with 503, 529 or 402 for 30 s made those rows NULL, since short rows proved that the model worked. Such a reply, or any fault with `Retry-After`, now convicts only against
controls of the row's size. They stay faults for the breaker, so an outage still fails over in seconds. The cost: where all requests so long keep failing, a query fails after 70 s or more, and a job waits and
says why. See [the shared design](C2-nulls-behind-a-cache.md), and [Z62](Z62-retry-after-never-convicts.md) for a first version that went too far.
