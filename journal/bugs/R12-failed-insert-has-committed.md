# R12. An INSERT that fails with 53200 has committed
Status: fixed
Found by: an independent tester (a model), on small leads
Test: `FullHeapTest`

The thread that wins every hundredth entry writes a checkpoint before it returns. An `OutOfMemoryError` there left `Catalog.commit` as 53200, after the commit.

A failed checkpoint is now only logged, whatever was thrown. An `Error` between sending an entry and confirming it is 08007. One before that fails just its batch:
it used to leave the thread's own request in the queue, for another thread to commit.
