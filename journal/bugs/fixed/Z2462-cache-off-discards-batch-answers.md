# Z2462. With the cache off, a job throws away its batch's answers
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DeadlinesTest.withTheCacheOffAJobUsesItsBatchesThoughOthersAskMeanwhile`

A batch's answer lost to one that another session stored meanwhile, which the job was not allowed to use: 300 of 1,000 were bought again. Such an answer is now kept as a note that only the job's run reads.

An answer that another session stores after the batch is collected still had that effect: [Z4540](Z4540-live-answer-replaces-a-batchs.md).
