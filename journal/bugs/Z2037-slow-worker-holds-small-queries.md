# Z2037. A slow worker, or one user's burst, holds others' small queries
Status: open
Found by: an independent reviewer (a model), on the journal and the tests
Test: `SlowWorkerTest.aStarvedOwnerHoldsCallsForUnderTenSecondsOnBusyMachines`

[One slow worker](../slow-workers.md) held nearly every query with calls for 20 s or more. [A burst of one user's statements](../coordinator-cost.md) held another's for seconds, and that cause was not found.
The test shows the first in the simulation: where the other workers stall too, the leader needs far more evidence before it deals a starved owner out. The burst has no test, and no fix was tried for either.
