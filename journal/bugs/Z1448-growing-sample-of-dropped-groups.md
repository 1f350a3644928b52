# Z1448. A growing sample asks about groups that a `LIMIT`, a join or a count drops

Status: open
Found by: a developer (a model), on estimates
Test: `EstimatesTest.aGrowingSampleSkipsTheGroupsThatALimitDrops`

Its rounds are planned from the aggregate alone. They see only the conditions on its keys that `NarrowStrata` moves: those that cannot fail, and that cross no view's barrier. The results are right.
A fix would find the kept strata first, as `SkipDroppedGroups` does for the final plan.
