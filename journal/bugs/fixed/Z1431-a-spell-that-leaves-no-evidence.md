# Z1431. A spell of billed refusals that leaves no evidence fails its rows
Status: fixed
Found by: a developer (a model), fixing Z1291
Test: `PoolTest.aShortSpellFailsNoRowThoughNoOtherGatewayHasRowsToCompare`

A pool finds a gateway that bills for refusing good rows by a probe, which takes about three round trips, or by [comparing it with the others](Z1291-a-short-spell-of-refusals.md), which takes about ten requests at each on one worker.
A spell that is too short for both counts against its rows, as any does with a single gateway: they fail, or become NULL, with the gateway's reason.

An independent tester (a model) measured its reach: 7,000 rows, two workers, replies in 300 ms, one run each. The first gateway refuses.

| Requests/s | Spell | Refusals | NULLs |
|---|---|---|---|
| 500 and 500 | 0.1 s | 49 | 49 |
| 500 and 500 | 1 s | 359 | 0 |
| 1,000 and 100 | 0.5 s | 490 | 0 |
| 1,000 and 10 | 0.5 s | 494 | 494 |
| 1,000 and 10 | 1 s | 984 | 0 |
| 500 and 500 | Half of its requests, to the end | 1,525 | 35 |
| 500 and 500 | A tenth, to the end | 232 | 232 |

In the last two the whole job has the evidence, but a comparison spans only the rows that are held at once.

**Fixed** by asking a second gateway, at the price of one more call for a row that is truly refused. See [second opinions](../../second-opinions.md).

An independent tester (a model) then tried the fix, and found [Z3323](../Z3323-second-opinions-at-the-smallest-quota.md). A second gateway that gave 400, 403, 413 or 500 caused no loop.
