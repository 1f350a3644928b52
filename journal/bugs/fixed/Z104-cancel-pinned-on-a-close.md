# Z104. A cancel is pinned on a Close message, so it misses its statement or ends a later one
Status: fixed
Found by: an independent tester (a model), on the fixes for cancels and stored answers
Test: `MessageOrderTest.aCancelBehindAnUnansweredCloseSparesTheNextStatement`, `MessageOrderTest.aCancelPassesACloseOnItsWayToTheStatement`

The fix for [P5](P5-cancel-just-after-its-statement.md) caused it, and no release has it. Any unanswered message made the connection busy, and the next answer of any kind used the cancel up.
Now only Query, Parse, Bind and Execute make it busy. An early cancel waits for the next request that really begins, and is dropped once the connection is quiet.
