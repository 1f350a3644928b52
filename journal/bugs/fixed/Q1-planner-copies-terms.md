# Q1. The planner copies terms exponentially, and nothing can stop it
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `PlanningEffortTest.nestedCallsOfAFunctionWithASubqueryArePlannedAtOnce`, `PlanningEffortTest.aChainOfStepsThatEachUseAColumnThriceIsPlannedAtOnce`

16 `WITH` steps that each used the last one's column three times, under `ORDER BY ... LIMIT`, filled the coordinator's heap, and ended it in 2 of 5 runs.
`Demand`, `MatchNearest` and `SimplifySubqueries` replaced variables by their definitions level after level, and checked each definition's size but not the result's.

**Fix.** `Terms.inline` gives up when its result is too large, and `SimplifySubqueries` follows only aliases. Every rewrite of a term or a node is now a checkpoint,
so a timeout, a cancel or a short heap stops planning.

An argument that held a subquery was also copied for each use of the parameter, so nested calls grew threefold: seven of them gave "ERROR 57014" after 3 s, and twelve
filled the heap. Such an argument is now computed once, by the `Term.Let` of [Z126](Z126-constant-sample-as-argument.md), and twelve calls take under a second. As in PostgreSQL,
it is then computed even if the body's `CASE` does not reach it.

Inside a correlated subquery, that value was at first computed for the subquery's own rows, so a key such as `c.id = a.id + f(f(a.x))` tried every pair. A value that uses
nothing of those rows is now a subquery of its own (`PlanningEffortTest.nestedCallsOnAnOuterRowCanBeAJoinsKey`).
