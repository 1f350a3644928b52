# Z222. A session that opens while its coordinator stops can still commit
Status: fixed
Found by: a developer (a model), following up a tester's lead
Test: `SessionLimitsTest.aCoordinatorThatStopsOpensNoSession`

A stop ended the sessions that were open, but opened new ones. The test's `CREATE SCHEMA` committed after the stop had saved its last records. By reading, such a
statement could also be recorded as failed and then commit. A coordinator that stops now refuses new sessions with 57P03.
