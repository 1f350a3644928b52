# C23. One impossible `usage` stops a gateway for everyone
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.oneImpossibleUsageStopsNoLaterCall`

**How it showed.** A reply to one letter reported 2 billion tokens. Under `tokens_per_minute = 1000000`, no later call was sent.

**Cause.** The reported usage is believed, and `Pacer.correct` then owes 33 hours.

**Fix.** A usage that is over 250,000 tokens more than its request can have is replaced by the estimate, in the bill and in the limit. The margin is for prompts that a gateway adds, and for hidden reasoning.
