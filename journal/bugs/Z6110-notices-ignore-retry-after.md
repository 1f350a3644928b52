# Z6110. Notices ignore a webhook's limit
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `OutboxTest.aReceiverThatAsksForAPauseGetsIt`

Many notices at once ignore a webhook's rate limit and its `Retry-After`.

**Cause.** Each notice has a pause of its own, and only a reply's status is read.

No fix has been tried.
