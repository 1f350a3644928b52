# Z6041. Some notices are never sent
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `OutboxTest.oneThatWaitedAtABackupIsSentAfterTheRestore`, for a restore

A notice is never sent if 1,000 others wait, or after a restore.

**Cause.** The queue is bounded, and a restore empties it.

No fix has been tried.
