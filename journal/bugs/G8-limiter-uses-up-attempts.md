# G8. A limiter's 503, 529 or 402 uses up a long row's attempts
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.aLimiterThatHasNoRoomForLongRowsOnlyDelaysThem`, `GoodRowsTest.soDoesOneWhoseRoomComesAndGoes`, `GoodRowsTest.aLongTextThatAloneDrawsA503FailsOnlyItsRow`

A limiter that answered long requests with 503, 529 or 402 for 30 s made those rows NULL, since short rows proved that the model worked. A reply with `Retry-After` is now no try, and a bare 503 or 529
convicts only against controls of the row's size. They stay faults for the breaker, so an outage still fails over in seconds. The cost: a text that always draws such a reply with `Retry-After` no longer
becomes NULL. Its query fails after 70 s, and its job waits and says why. See [the shared design](C2-nulls-behind-a-cache.md).
