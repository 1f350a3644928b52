# C12. Timeouts pass `max_in_flight` on HTTP/2
Status: open
Found by: an independent tester (a model), on the call path
Test: `LimitsInUseTest.requestsThatTimeOutKeepTheirSlotsUntilTheyAreReset`

**How it showed.** With a limit of 100 and a fifth of the replies later than the timeout, the gateway had up to 185 requests open.

**Cause.** `Exchange.fail` frees the permit at once, while the stream still waits for its paced reset.

**Tried.** A request that times out now keeps its permit until its stream is reset or its connection is closed. The peak fell to 139 in the tester's case (one run), and was 161 in the test's, so the bug is open.
A guess, not measured: a worn connection is closed with dozens of streams at once, and the next requests reach the gateway on another connection before it has dealt with the close.
