# Z980. One slow owner takes most of the quota with it
Status: fixed
Found by: an independent tester (a model), in a stress test
Test: `SlowWorkerTest.aSlowOwnerIsLeftOutUntilItRecovers`, `BacklogTest.aStalledOwnerKeepsNoRowsFromTheOthersUntilItHoldsFourSecondsOfAsks`, `StarvedWorkerTest.aJobNamesTheSlowOwnerAndEndsWithoutIt`

With one of four owners running for 50 ms in every 500, the three others fell from 500 requests a second each to about 150. The slow one stayed `active`.

**Fix.** The leader [leaves such a worker out](../../slow-workers.md), and meanwhile its queue does not fill a job's backlog.
