# C12. Timeouts pass `max_in_flight` on HTTP/2
Status: open
Found by: an independent tester (a model), on the call path
Test: `LimitsInUseTest.requestsThatTimeOutKeepTheirSlotsUntilTheyAreReset`

**How it showed.** With a limit of 100 and a fifth of the replies later than the timeout, the gateway had up to 185 requests open.

**Cause.** `Exchange.fail` frees the permit at once, while the stream still waits for its paced reset.

**A fix would** free the permit when the stream is released, as an abort does. None has been tried.
