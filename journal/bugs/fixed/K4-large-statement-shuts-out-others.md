# K4. One large statement shuts out every statement over 64 kB, and their connections are ended
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MessageOrderTest.aLargeStatementThatRunsHoldsUpNoOther`, `MessageOrderTest.largeMessagesThatNeverArriveHoldUpOthersOnlyForATurn`

**How it showed.** While one user's statement of 4 MB waited for the gateway, another's of 100 kB waited 60 s, and lost its connection with 53200. It
was found a second time as H9.

**Cause.** `MessageMemory` reserves 64 times a statement's length, and keeps that until the statement has ended. About 2.7 MB of running SQL takes all
of it.

**Fix.** A turn now lasts 10 s at most, which covers reading, parsing and planning, and one message takes at most five eighths of the room. What a running statement keeps is charged to
[K2](K2-sessions-keep-uncounted-memory.md)'s account. The same limit ends the hold of a message whose body never comes. A message that finds no room is skipped, and fails with 53200 without ending the connection.

Ending the turn at the end of planning was not taken: a write plans and runs in one call, and its run needs the room too.

Before the fix the first test timed out. **It costs** nothing that was measured; two huge statements that each take over 10 s to plan can now overlap, and the second may then fail with 53200.
