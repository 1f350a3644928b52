# Z3009. A worker that cannot reach the store holds up batches
Status: fixed
Found by: an independent tester (a model), on long-running work
Test: `BatchWorkersTest.aWorkerThatFailedAStepIsPassedOver`

A job of 10 s took up to 164 s. Steps went to a random worker, and a creation that could not read its lines counted as perhaps sent. A step now goes to the one of three random workers that failed longest ago, and such a creation is simply tried again. Its test was not run against the old code.
