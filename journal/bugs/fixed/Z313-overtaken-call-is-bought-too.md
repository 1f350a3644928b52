# Z313. When a model returns from its fallback, texts are bought at both gateways
Status: fixed
Found by: an independent tester (a model), on stored answers
Test: `GatewaysTest.aQueuedCallThatARivalWasToldNotToWaitForTakesTheRivalsAnswer`

**How it showed.** After an outage of 8 s, 57 texts had two answers in one job's table. The test's gateway got 200 requests, where 150 were due.

**Cause.** A call that has been queued for 3 s tells another buyer not to wait for it. It was then sent in its turn, without a look at what the other had bought. A view's refresh and a query at one owner did the same, which took a further fix, [Z453](Z453-view-and-job-buy-twice.md).

**Fix.** Saying so marks the call. When it reaches the head of its queue it is looked up again, which asks the other buyer too, and goes back to the head if there is still no answer. For the next 3 s others wait for it.
Sending it back at once was dropped: under two long queues, each would keep losing its place to the other.

**Cost.** One more look-up for each such call.
