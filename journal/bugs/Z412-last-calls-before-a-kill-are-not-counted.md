# Z412. The last calls before a kill are missing from the figures
Status: open
Found by: a reviewer (a model), on where the manual is weaker than the promises
Test: `LostSpendingTest.aJobsFiguresCountWhatWasSentJustBeforeAKill`

After both workers of a job were killed, the gateway had seen 4,029 requests, and `system.jobs` and `system.usage` both lacked 67 of them. In the test a lone coordinator is killed, and
`system.jobs` showed 736 of 957.

Workers report what they have sent every so often, and a coordinator saves that every 5 s. Budgets and daily limits hold all the same, since they count a lost node's whole share as spent
([K11](fixed/K11-killed-coordinator-voids-budgets.md)).

At 1,000 requests a second, one run lacked about 100 calls after a worker's kill, 1,700 more after that of the job's coordinator, and 800 more after both coordinators'. The gap did not grow between kills.

**No count can be exact.** Recording a request and sending it are two steps. Whichever is first, a kill just after it and a kill just before or after the other can leave the same record, with different counts at the gateway, which cannot be asked. A reply's tokens die with the node in the same way. The gap could be narrowed, or shown beside the figure. No fix was tried.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.

A worker that was paused for 3 s, while its queries timed out, also left calls out of `system.usage`: 113 of 22,494 in one run, and about 0.3% in two runs at 89e2057c. An independent tester (a model) found that, and no test covers it.
