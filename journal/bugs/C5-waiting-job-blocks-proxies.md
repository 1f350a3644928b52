# C5. One waiting statement stops every `agreement` statement on its coordinator
Status: open
Found by: an independent tester (a model), on the call path
Test: `LimitsInUseTest.aJobThatWaitsForItsGatewayKeepsNobodyFromLearningAProxy`

**How it showed.** While a job with `agreement` waited for a gateway that was down, a statement on a healthy gateway hung. It took 2 s once the job
was cancelled.

**Cause.** `StatementProxies.inTurn` holds one semaphore for the node while the learner waits for answers.

**A fix would** bound the samples by memory in place of taking turns, or let a statement that gets no turn ask about every row. None has been tried.
