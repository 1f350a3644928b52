# Z1431. A spell of billed refusals that leaves no evidence fails its rows
Status: open
Found by: a developer (a model), fixing Z1291
Test: `PoolTest.aShortSpellFailsNoRowThoughNoOtherGatewayHasRowsToCompare`

A pool finds a gateway that bills for refusing good rows by a probe, which takes about three round trips, or by [comparing it with the others](Z1291-a-short-spell-of-refusals.md), which takes about ten requests at each on one worker.
A spell that is too short for both counts against its rows, as any does with a single gateway: they fail, or become NULL, with the gateway's reason.

This is a limit. Only buying each refused row again could tell, and a billed failure is bought once.
