# Z2037. A slow worker, or one user's burst, holds others' small queries
Status: open
Found by: an independent reviewer (a model), on the journal and the tests
Test: `SlowWorkerTest.aStarvedOwnerHoldsCallsForUnderTenSecondsOnBusyMachines`; none for the burst

[One slow worker](../slow-workers.md) held nearly every query with calls for 20 s or more. [A burst of one user's statements](../coordinator-cost.md) held another's for seconds.

**The slow worker: found sooner.** Where the other workers stall too, the leader asked for far more evidence, and gathered it more slowly. A worker is now also slow once it has run for under a quarter of its peers' time in five measurements in a row.
In the simulation it is dealt out within 10 s, and nobody is blamed where all suffer alike. A wrong verdict costs one worker for a minute. This was not measured on real processes, and queries still wait until the verdict.

**The burst stays open.** Its cause is not known, and no fix was tried.
