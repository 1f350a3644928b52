# K32. Promise 3 gives a second of grace to an early cancel, which the code no longer has
Status: fixed
Found by: an independent tester (a model), on what the journal and the manual admit
Test: `MessageOrderTest.aCancelStopsAStatementWhoseFirstByteHasArrived`, `MessageOrderTest.aCancelOfAQuietConnectionSparesItsNextStatement`

Promise 3 said that a CancelRequest is lost only if it overtakes its statement by over a second. The code had dropped that second, since it made a late cancel hit the next statement. A cancel names a session and not a
statement, so one that arrives before the statement's first byte cannot be told from one that came too late for the statement before. No server can do better, and PostgreSQL does the same. The promise now says so, and
[P5](P5-cancel-just-after-its-statement.md) makes it hold from the first byte on.
