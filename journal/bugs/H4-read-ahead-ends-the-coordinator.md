# H4. 150 `COPY FROM STDIN` at once end the coordinator
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `SessionMemoryTest.messagesThatWaitBehindBusyStatements`

**How it showed.** 150 connections each sent 8 MB of CSV, and a coordinator of 1 GB exited. Pipelined statements do the same.

**Cause.** pgwire's `Inbox` reads up to 4 MB ahead for each connection, and nothing sums that.

**A fix would** charge read-ahead to the account of [K2](K2-sessions-keep-uncounted-memory.md). A smaller read-ahead hides more closes, so
H17 must be fixed first. None has been tried.

**The test** pipelines statements behind a call that never ends, which fills every inbox without loading any data.
