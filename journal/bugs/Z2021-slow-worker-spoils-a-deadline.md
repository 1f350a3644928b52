# Z2021. Beside a slow or lost worker, a job with a deadline buys all live, or is late
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DeadlinesTest.aLostWorkerMakesNoOtherListItsCallsAgain`, `DeadlinesTest.badLinesAndStalledBatchesAreBoughtLiveInTimeForAShortDeadline`, `DeadlinesTest.aSlowCancelLosesToAShortDeadline`, `DeadlinesTest.batchesGoToADearerGatewayUnderAShortDeadline`, `DeadlinesTest.flexRequestsAreLeftBeforeAShortDeadline`

One cause was [Z3009](Z3009-cut-off-worker-holds-up-batches.md), and steps now pass over slow workers too. A survey still starts over at each lost worker, since its lists are in the owners' memory until it ends. The first test shows that with a kill. Keeping the other owners' lists would send their batches sooner, but only reading all rows again can find the lost one's part. No fix was tried.

The other tests are five cases with deadlines of seconds. They fail only now and then, and lose no worker.
