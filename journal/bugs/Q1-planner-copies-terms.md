# Q1. The planner copies terms exponentially, and nothing can stop it
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `PlanningEffortTest.aChainOfStepsThatEachUseAColumnThriceIsPlannedAtOnce`

**How it showed.** 16 `WITH` steps that each used the last one's column three times, under `ORDER BY ... LIMIT`, filled the coordinator's heap, and
ended it in 2 of 5 runs. Nested calls of a function with a subquery grow in the same way.

**Cause.** `Demand`, `MatchNearest`, `SimplifySubqueries` and `UserCallBinder` replace variables by their definitions level after level. They check
each definition's size, and not the result's.

**A fix would** use one substitution that gives up when its result is too large, with the checkpoints of [H6](H6-planning-ignores-cancels.md). None
has been tried.

**The test** covers the chain under `ORDER BY ... LIMIT`.
