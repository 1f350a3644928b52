# K4. One large statement shuts out every statement over 64 kB, and their connections are ended
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MessageOrderTest.aLargeStatementThatRunsHoldsUpNoOther`

**How it showed.** While one user's statement of 4 MB waited for the gateway, another's of 100 kB waited 60 s, and lost its connection with 53200. It
was found a second time as H9.

**Cause.** `MessageMemory` reserves 64 times a statement's length, and keeps that until the statement has ended. About 2.7 MB of running SQL takes all
of it.

**A fix would** release the share after planning. That alone would lead to the crash of [K2](K2-sessions-keep-uncounted-memory.md), whose account must
come first. None has been tried.
