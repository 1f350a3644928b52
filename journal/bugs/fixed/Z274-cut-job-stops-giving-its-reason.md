# Z274. A job whose worker is cut from the only owner gives its reason for a few seconds, and then none
Status: fixed
Found by: an independent tester (a model), on the fixes of the call path
Test: `StalledLinkTest.aJobSaysWhyItWaitsAndThenCommits`, `AccountTest.anAskerThatReachesNoOwnerKeepsSayingSo`

This is a case that the fix of [S5](S5-cut-from-the-only-owner.md) misses. A proxy between two workers accepted connections and passed nothing on, while both still
reached the keeper. In the test, `waiting_for` named the gateway for about 3 s. It was then NULL for over 20 s, while the job was `running` and made no call.
Once the tester's cut had healed, the job committed the right rows and paid for nothing twice. A query in such a cut fails with the right cause.

The stall was noted all along, but by a worker that only asks. Such an account sent a report only when it had changed, and the ledger forgets a waiting node that has been silent for 3 s. Now every account that waits keeps reporting.
The finder's script gives the reason in all 15 looks after the first.

Since [Z2033](Z2033-cut-off-owner-keeps-its-gateway.md) the job goes on, so no reason lasts the 12 s that the test once required. It now requires a call or a reason within every 20 s, until all calls are made.
