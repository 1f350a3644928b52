# Z2104. A full queue that refuses a creation sends the job live
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `BatchApiContractTest.aQueueThatRefusesACreationIsWaitedFor`

Azure answers 400 `token_limit_exceeded`, and 300 of 400 rows were bought live. Every 400 counted as lasting. That code and `request_limit_exceeded` now mean a full queue, in a refusal as in a failed batch.
