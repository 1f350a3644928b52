# C12. Timeouts pass `max_in_flight` on HTTP/2
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `LimitsInUseTest.requestsThatTimeOutKeepTheirSlotsUntilTheyAreReset`

**How it showed.** With a limit of 100 and a fifth of the replies later than the timeout, the gateway had up to 185 requests open.

**Cause.** `Exchange.fail` frees the permit at once, while the stream still waits for its paced reset.

**Fix.** A request that times out keeps its permit until its stream is reset or its connection is closed. That alone left peaks of 139 and 161, since the next requests reached the gateway on another
connection before it had dealt with the close. So a slot that we have hung up on is now used again only 100 ms later.

A timer in the sender was tried first, and lost its permits when a node stopped. The slot now cools in the owner's meter.

**Cost.** 100 ms of one slot for each timeout, cancel or replaced straggler. Nothing tells a client when a server has seen a close, so one that is slower than that can still be over for a moment.
