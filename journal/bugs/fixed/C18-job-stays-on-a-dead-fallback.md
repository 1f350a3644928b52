# C18. A job stays on a dead fallback for ever
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.aJobLeavesADeadFallbackOnceItsOwnGatewayIsBack`

**How it showed.** A gateway was down for 3 s, and its fallback for good. The job stayed at 30%, waiting for the fallback. Without a fallback it
committed.

**Cause.** The fallback's site has no fallback of its own, so it never gives its calls back. Only new calls are routed afresh.

**Fix.** An owner whose gateway is down tells its askers so every 5 s, also if it has no fallback. An asker that hears this from a fallback recalls its calls, and routes them to the first gateway.
The test's job had stayed at 996 of 5,000 rows.

Recalling whenever the failover's 5 s end would also have moved the queue of a fallback that works.

**Cost.** While both are down, the waiting texts cross between their owners every 5 s.
