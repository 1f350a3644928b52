# H12. Clients that stop reading end the coordinator
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `SessionMemoryTest.resultsThatClientsDoNotRead`

**How it showed.** 250 to 300 connections asked for rows of 96 kB and read none. A coordinator of 1 GB exited.

**Cause.** The page that `PortalRunner.send` is writing, and the connection's output buffer, are outside the memory pool.

**A fix would** keep a page charged until it has been written, in the account of [K2](K2-sessions-keep-uncounted-memory.md). None has been tried.
