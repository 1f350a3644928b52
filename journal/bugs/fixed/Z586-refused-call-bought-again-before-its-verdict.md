# Z586. When a shard moves, a refused call that awaits its verdict is bought again
Status: fixed
Found by: an independent tester (a model), as a lead that a reviewer (a model) then reproduced
Test: `MovedShardsTest.aNewOwnerIsToldToWaitUntilASlowCallsFailureIsStored`

**How it showed.** On three workers, the quota went back and forth between 400 and 1,100 requests/s during a write under the `null` policy. The gateway filtered half of the texts at their first request, and answered any later one.
In each of eight statements, 7 to 190 of 4,584 texts were bought twice, and had NULL in some rows and an answer in others. In two statements with no change of quota, none did.

**Cause.** It is what [Z450](Z450-failure-bought-again-after-a-move.md) left. A failure is stored only once the ledger has counted it (`Verdicts`). Until then its call has no open request, so if it is over 3 s old, `Flight.isLeaving`
takes it for one that is stuck in a queue. The new owner is told not to wait, finds no failure, and buys.

**Fix.** Such a call now counts as under way. The test failed before that. Afterwards the finder's load bought no text twice in eight statements.

**Cost.** The new owner waits for the verdict. Side by side on an overloaded machine, two statements took 48 and 31 s, and 44 and 28 s without the fix.
