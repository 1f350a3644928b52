# Z252. A finished query stays charged until its transaction ends
Status: fixed
Found by: an independent tester (a model), on the fix of K2
Test: `SessionMemoryTest.queriesThatHaveEndedKeepNothingInOpenTransactions`

The fix of [K2](K2-sessions-keep-uncounted-memory.md) caused it. Only a command's portal let go of its tree and parameters, so two dozen psycopg connections that had each run a query over 100,000 ids got 53200, as the test did.
Any portal that has run to its end now keeps only its columns and tag. It also drops its plan, which the first version had left in memory.
