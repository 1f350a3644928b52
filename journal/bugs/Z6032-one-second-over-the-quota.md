# Z6032. One second passed the quota
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

52 calls arrived in one second under a quota of 50, while all nodes were replaced.

**Cause.** Not traced. The machine was overloaded.

No fix has been tried.
