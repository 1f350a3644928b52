# R5. asyncpg's `prepare()` gets the connection ended after 10 idle minutes
Status: fixed
Found by: an independent tester (a model), while reviewing the design
Test: `MessageOrderTest.aSessionThatHasOnlyPreparedIsNotIdleInATransaction`

**How it showed.** A connection that had only prepared a statement was ended as idle in a transaction. PostgreSQL keeps it.

**Cause.** The driver sends Parse and Flush with no Sync. Describing the statement opens an implicit transaction, and the Flush starts its idle timer.

**Fix.** When a request is answered, an implicit transaction that has run nothing and has no portal is ended, which also frees its snapshot. Before the fix the test's session was ended.
