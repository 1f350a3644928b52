# Z961. A pool's gateway that filters every request makes its share of the rows NULL
Status: fixed
Found by: an independent tester (a model), on pools
Test: `PoolTest.aGatewayThatBillsForRefusingEverythingFailsNoRow`, `PoolTest.aGatewayThatBilledForRefusalsIsNoStandInUntilItAnswersAgain`, `PoolTest.aQuestionThatEveryGatewayRefusesIsPaidForOnceARow`

One of two gateways answered everything with 200 and `content_filter`. A job committed 749 NULLs in 1,500 rows. Alone, that gateway fails the job after 100 rows, but the other's answers broke each run of failures.

In a pool, a billed failure now counts once its gateway has given a value for a later request, if need be a probe. A gateway that fails a probe which can be answered is passed over, and its rows are asked elsewhere.

Asking a second gateway about each failed row was rejected, since it pays twice for every bad row. A count of failures for each gateway would lose the rows before it, and a small gateway might never reach it.

**Limits.** Failures stand as they would at a lone gateway if no other works, if that gateway goes down or is dropped before its probe returns, or if nothing is decided in a minute. A batch's lines are not checked in this way.

A gateway that began to refuse everything in the middle of a job still made 10 of 1,500 rows NULL. That was [Z1290](Z1290-a-gateway-turns-with-requests-open.md).
