# Z1291. A short spell of billed refusals at a pool's gateway fails good rows
Status: fixed
Found by: a developer (a model), fixing Z1290
Test: `PoolTest.aGatewayThatRefusesEverythingForASecondFailsNoRow`, `PoolTest.longRunsOfRefusedRowsAreBoughtOnce`

A gateway's billed failures went to another only once it had failed a probe, which takes two or three round trips. If it refused everything and recovered sooner, its next value made those failures count.

Seen at one gateway, such rows look like a run of bad ones. But a pool deals rows without regard to their text, so a run of bad rows fails at every gateway at once. Before a held row fails,
the worker now compares its gateway's share of failures with the others', over the same times of sending. If chance would give that difference less than once in ten million times, the rows are asked again.

Only one request in 10 ms counts, since neighbouring rows are alike and leave together. Open requests count against the verdict, since refusals may be faster or slower than values.

Asking another gateway about one row of each run would also work where the others have no rows. It was rejected because it buys a bad row twice with no sign of a fault, which promises 1 and 11 rule out.
[Z1431](Z1431-a-spell-that-leaves-no-evidence.md) is the limit that follows.
