# Q1. The planner copies terms exponentially, and nothing can stop it
Status: open
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `PlanningEffortTest.nestedCallsOfAFunctionWithASubqueryArePlannedAtOnce`; the fixed part: `PlanningEffortTest.aChainOfStepsThatEachUseAColumnThriceIsPlannedAtOnce`

16 `WITH` steps that each used the last one's column three times, under `ORDER BY ... LIMIT`, filled the coordinator's heap, and ended it in 2 of 5 runs.
`Demand`, `MatchNearest` and `SimplifySubqueries` replaced variables by their definitions level after level, and checked each definition's size but not the result's.

**Fixed.** `Terms.inline` gives up when its result is too large, and `SimplifySubqueries` follows only aliases. Every rewrite of a term or a node is now a checkpoint,
so a timeout, a cancel or a short heap stops planning.

**Open.** An argument that holds a subquery is copied for each use of the parameter, so nested calls of such a function still grow threefold. That can now be stopped.
Computing the argument once needs a way to bind a value in a term that runs for each row even if it is not correlated.
