# S12. A stall behind `HTTPS_PROXY` passes the quota
Status: fixed
Found by: an independent tester (a model), on faults of the control plane
Test: `ConnectionsTest.aRequestThatAProxyHoldsHasNotArrived`, `ConnectionsTest.oneThatHasPassedTheProxyArrivesBeforeItsReply`, `ConnectionsTest.aGatewayThatIgnoresOrRefusesExpectProvesArrivalByItsReply`, `ConnectionsTest.aHeldRequestHasNotArrivedAtAGatewayThatNeverSaysContinue`, `ConnectionsTest.aBadFirstRowDoesNotCostTheEarlyProofOfArrival`

**How it showed.** The path from a proxy to an HTTP/1.1 gateway stalled for 2.5 s, and the gateway then saw about 50 requests in a second, under a
limit of 20. In the first test, a request that the proxy held counted as arrived.

**Cause.** `Http1Connection` took TCP's acknowledgement for the request's arrival, and that comes from the proxy. So permits were used again while
their requests were still held.

**Fix.** In a tunnel, a request carries `Expect: 100-continue`, and its body follows at once. It has arrived when the gateway says "100 Continue", or replies. The finder's script now passes.
It was tried on Netty's server and Python's. A gateway that answers without saying so, or [fails such a request](Z440-gateway-fails-on-expect.md) before it has answered one, is not sent it again by that client. The refused rows are tried again as after any failure.

After 30 s a request counts as arrived anyway, or a gateway that hangs would keep `ALTER GATEWAY` waiting. At most a third of a second's permits are on their way at a time, so a longer stall gathers only that many more in each 30 s.

**Cost.** Through a proxy, a permit idles for the round trip to the gateway, as it does on HTTP/2. A gateway that ignores the header gets few requests until its first answer.

**A gateway that never says it.** Such a gateway sends nothing before its reply. So a request that the proxy holds and one that the model works on look the same until then. A client that
uses the permit again sooner passes the quota after a stall. One that waits for the reply uses 1 / (1 + latency in seconds) of a per-second limit: a quarter with answers in 3 s. No client can both hold and fill the quota there.

A tester showed that one bad row is enough to lose the protection: if the first reply is a 400, the header is dropped. A stall of 3 s then gave 41 requests in a second, under a limit of 20.

The first fix chose to fill the quota there. The second chose to hold it: in a tunnel, a request has arrived only once the gateway has said something, and a cancelled one runs out unread until then. Since only a third of a second's permits may be on their way,
answers in 3 s use a ninth of a large per-second limit (computed, not measured). That made losing the header costly, so it gets a second try. The bound of 30 s stays.
