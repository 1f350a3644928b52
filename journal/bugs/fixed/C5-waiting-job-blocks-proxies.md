# C5. One waiting statement stops every `agreement` statement on its coordinator
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `LimitsInUseTest.aJobThatWaitsForItsGatewayKeepsNobodyFromLearningAProxy`

**How it showed.** While a job with `agreement` waited for a gateway that was down, a statement on a healthy gateway hung. It took 2 s once the job
was cancelled.

**Cause.** `StatementProxies.inTurn` holds one semaphore for the node while the learner waits for answers.

**Fix.** While every sample that a coordinator holds has had no answer for 3 s, another statement may draw one in an eighth of the memory (`SampleTurn`), up to four of them. The test's query had made no call in 12 s.

Asking about every row in place of waiting would have spent far more than the user expects.

**Cost.** Samples can take three eighths of the heap, from a quarter. A smaller sample of a large table gives a proxy that leaves more rows to the model, under the same promise. With five stalled learners a sixth still waits.
