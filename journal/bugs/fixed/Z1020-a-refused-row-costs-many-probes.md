# Z1020. In a pool, one refused row costs dozens of probes
Status: fixed
Found by: a developer (a model), reading `RouteQueue`
Test: `PoolTest.aRefusedRowCostsOneProbe`

A billed failure in a pool waits for a later value from its gateway, if need be a probe's. The time of the last probe was never noted, so every free permit
sent another until the first was answered. In the simulation one row cost 64 probes, all billed. No answer was wrong, and the quota held.
