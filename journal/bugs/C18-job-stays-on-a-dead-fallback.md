# C18. A job stays on a dead fallback for ever
Status: open
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.aJobLeavesADeadFallbackOnceItsOwnGatewayIsBack`

**How it showed.** A gateway was down for 3 s, and its fallback for good. The job stayed at 30%, waiting for the fallback. Without a fallback it
committed.

**Cause.** The fallback's site has no fallback of its own, so it never gives its calls back. Only new calls are routed afresh.

**A fix would** recall the fallback's unsent calls when it has an outage, or when the failover's time ends. None has been tried.
