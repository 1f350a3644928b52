# Z2021. A job with a short deadline buys all live, or is late
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DeadlinesTest.badLinesAndStalledBatchesAreBoughtLiveInTimeForAShortDeadline`, `DeadlinesTest.aSlowCancelLosesToAShortDeadline`, `DeadlinesTest.batchesGoToADearerGatewayUnderAShortDeadline`, `DeadlinesTest.flexRequestsAreLeftBeforeAShortDeadline`

One cause was [Z3009](fixed/Z3009-cut-off-worker-holds-up-batches.md), and steps now pass over slow workers too. Another was that a survey started over at each lost worker. The others now keep their lists, and a second pass adds only the lost part (`DeadlinesTest.aLostWorkerMakesNoOtherListItsCallsAgain`).
The first fix missed that a survey which has returned rows fails at a loss, so that the whole job started over. The test met that only in a full CI.
The second pass is left out if two more like it would leave no time to wait for batches, and the lost part is then bought live. No test reaches that branch.

A night on 104 machines was 6 s late for [other reasons](../a-jobs-end.md#a-deadline).

What stays open is five cases with deadlines of seconds. They fail only now and then, and lose no worker.
