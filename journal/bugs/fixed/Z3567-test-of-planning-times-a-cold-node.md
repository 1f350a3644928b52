# Z3567. A test of planning timed out on a busy machine
Status: fixed
Found by: a run of the tests, at a load of over 100
Test: `PlanningEffortTest.nestedCallsOfAFunctionWithASubqueryArePlannedAtOnce`

The test was wrong. It gave 3 s to the first distributed query of new processes, to show that planning is not exponential. On a cold cluster, EXPLAIN took 0.5 s and the query 1 s more.
Once warm, EXPLAIN took 0.06 to 0.12 s for 4 to 11 nested calls, and grew by five lines a call. So the limit timed class loading and execution. The timeout itself was not reproduced.

It now counts the plan's scans, and also nests 32 calls, which no exponential planner could finish.
