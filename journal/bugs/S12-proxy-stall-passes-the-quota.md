# S12. A stall behind `HTTPS_PROXY` passes the quota
Status: open
Found by: an independent tester (a model), on faults of the control plane
Test: `ConnectionsTest.aRequestThatAProxyHoldsHasNotArrived`

**How it showed.** The path from a proxy to an HTTP/1.1 gateway stalled for 2.5 s, and the gateway then saw about 50 requests in a second, under a
limit of 20.

**Cause.** `Http1Connection` takes TCP's acknowledgement for the request's arrival, and that comes from the proxy. So permits are used again while
their requests are still held.

**A fix would** count a proxied request as arrived only at its reply, or after the delivery timeout. None has been tried.
