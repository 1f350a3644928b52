# Z2104. A full queue that refuses a creation sends the job live
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `BatchApiContractTest.aQueueThatRefusesACreationIsWaitedFor`

Azure answers 400 `token_limit_exceeded`, and 300 of 400 rows were bought live. Every 400 counted as lasting. That code and `request_limit_exceeded` now mean a full queue, in a refusal as in a failed batch.

An independent tester (a model) then saw that it waits. A batch that was always refused so, with nothing else queued, was uploaded 10 times in 50 s, where 0.4.0 went live. That was left, since other programs may be what fills the queue. The run did not last until the deadline.
