# R12. An INSERT that fails with 53200 has committed
Status: fixed
Found by: an independent tester (a model), on small leads
Test: `FullHeapTest`

The thread that wins every hundredth entry writes a checkpoint before it returns. An `OutOfMemoryError` there left `Catalog.commit` as 53200, after the commit.

A failed checkpoint is now only logged, whatever was thrown. An `Error` between sending an entry and confirming it is 08007. One before that fails just its batch:
it used to leave the thread's own request in the queue, for another thread to commit.

The tester's script now passes without showing anything: no `INSERT` fails. It fills the heap with prepared statements, which [K2](K2-sessions-keep-uncounted-memory.md) has since bounded. The test throws the error itself,
before the entry is sent, after it, and in the checkpoint.
