# Z2033. A job waits while a gateway's only owner is cut off
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `WaitsTest.anotherWorkerTakesOverFromAnOnlyOwnerThatAJobCannotReach`

The keeper does not deal out an owner that it can reach itself, so a job waits for as long as a cut between that owner and another node lasts. No fix was tried. The test runs the real call path with a stand-in for the keeper, which a fix must change too.

The review also names a text between an owner's share and the whole token limit. In `DenseTextsTest.aTextOfHalfTheTokenLimitIsSent`, one is sent with three workers.
