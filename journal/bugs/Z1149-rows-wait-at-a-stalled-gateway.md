# Z1149. Rows at a pool's stalled gateway wait for its timeout
Status: open
Found by: the author of the feature (a model)
Test: `PoolTest.rowsThatAStalledGatewayHoldsMoveOnWithoutHedges`

A gateway that stops answering is passed over after about 3 s. The requests that it took until then stay open until `timeout`, unless they are hedged, though other gateways have room.

Hanging up on them would end the wait. But a gateway that is only slow bills them, and a pool must pay for no input more often than one gateway would. Hedges are the one allowance for that.

**Why no system can keep both promises.** Take two runs that are equal until just before the timeout. In one the gateway then answers, and in the other it never does. Nothing tells them apart earlier, not even a probe, since a gateway can stall and recover.
With one gateway, the first run pays once. A pool that has sent the row elsewhere by then pays twice. So with hedges off, the wait must be the `timeout`. It is bounded, and the rows then move on.
