# H4. 150 `COPY FROM STDIN` at once end the coordinator
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `SessionMemoryTest.messagesThatWaitBehindBusyStatements`

**How it showed.** 150 connections each sent 8 MB of CSV, and a coordinator of 1 GB exited. Pipelined statements do the same.

**Cause.** pgwire's `Inbox` reads up to 4 MB ahead for each connection, and nothing sums that.

**Fix.** A message is read ahead only if [K2](K2-sessions-keep-uncounted-memory.md)'s account has room to spare, and otherwise when its session asks for it. Meanwhile the probes of H17 show a close.
Before the fix the test failed with `OutOfMemoryError`. It pipelines statements behind a call that never ends, which fills every inbox without loading any data.

**It costs** read-ahead: 150 loaders get about 340 kB each, where one gets 4 MB.
