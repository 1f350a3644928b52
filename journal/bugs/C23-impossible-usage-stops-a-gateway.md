# C23. One impossible `usage` stops a gateway for everyone
Status: open
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.oneImpossibleUsageStopsNoLaterCall`

**How it showed.** A reply to one letter reported 2 billion tokens. Under `tokens_per_minute = 1000000`, no later call was sent.

**Cause.** The reported usage is believed, and `Pacer.correct` then owes 33 hours.

**A fix would** cap a reply's usage near the most that its request could take, and the debt at one window. None has been tried.
