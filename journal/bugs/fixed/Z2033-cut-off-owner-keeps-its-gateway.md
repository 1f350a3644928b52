# Z2033. A job waits while a gateway's only owner is cut off
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `WaitsTest.anotherWorkerTakesOverFromAnOnlyOwnerThatAJobCannotReach`, `ComplaintsTest.anotherWorkerTakesOverAndKeepsTheGateway`

**Cause.** The leader did not deal out an owner that it could hear itself, so a job waited for as long as a cut between that owner and another node lasted.

**Fix.** A node complains in its heartbeat once its calls have had no owner for 2 s, or an owner has twice given them back for want of the statement's lease. The leader deals that owner out for ten minutes.
It heeds the latest complaints first, so where no owner suits all nodes, each has turns. Heeding the most complaints would leave the smaller side waiting for ever.

On real processes, with all three workers cut off from each other, a job of 2,400 rows committed in 38 s with 2,410 calls, against 14 s and 2,407 with no cut. A cut between an owner and a coordinator was not tried, and no tester has tried the fix.

**Cost.** During a cut-off worker's turn, the other nodes' calls wait for some seconds.

The review also names a text between an owner's share and the whole token limit. In `DenseTextsTest.aTextOfHalfTheTokenLimitIsSent`, one is sent with three workers.
