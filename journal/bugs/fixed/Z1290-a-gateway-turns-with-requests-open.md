# Z1290. A pool's gateway that begins to refuse everything makes a few good rows NULL
Status: fixed
Found by: an independent tester (a model), checking the fix of Z961
Test: `PoolTest.aGatewayThatTakesRequestsOutOfOrderAsItBeginsToRefuseFailsNoRow`, `PoolTest.refusedRowsAmongGoodOnesAreBoughtOnceAndCostFewProbes`

One of two gateways answered 100 requests and refused the rest, in replies that it billed. A job committed 10 NULLs in 1,500 rows.

A billed failure counted once its gateway had given a value for a request that was sent later. But a gateway takes open requests in any order, so that value could be from before it turned.
The simulated gateway took them strictly in order, which hid this.

Now the value must be for a request that was sent after the failure came back. No row is asked twice for that. A failed row waits a round trip longer, and one among a statement's last requests costs a probe.
A probe now waits 250 ms beyond the usual reply time, so that rows which are still being sent can give the proof first.

A margin of time or of requests was rejected, since nothing bounds how far a gateway reorders. [Z1291](Z1291-a-short-spell-of-refusals.md) has the cases that remain.
