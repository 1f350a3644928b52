# Z2033. A job waits while a gateway's only owner is cut off
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `none`

The keeper does not deal out an owner that it can reach itself, so a job waits for as long as a cut between that owner and another node lasts. That has no test yet, and no fix was tried.

The review also names a text between an owner's share and the whole token limit. In `DenseTextsTest.aTextOfHalfTheTokenLimitIsSent`, one is sent with three workers.
