# K13. `CANCEL QUERY` and `pg_cancel_backend` do nothing while the store is silent
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `SilentCatalogTest.aQueryIsCancelledWithoutTheCatalog`, `SilentCatalogTest.aSessionThatKeepsItsSnapshotCancelsAQueryWithoutTheCatalog`, `SilentCatalogTest.aTransactionDoesNotKeepTheCatalogThatItsCancelUsed`

**How it showed.** With MinIO frozen, both hung in an open session, and the query went on at its full quota. A CancelRequest worked.

**Cause.** `PortalRunner` does without a fresh catalog only for statements that `Monitoring.onlyWatches` accepts.

**Fix.** `CANCEL QUERY`, and a query that calls `pg_cancel_backend` or `pg_terminate_backend` and reads no table, wait for the store for 2 s at most, and then use the catalog as last read. In an answering store that costs one more read.

**At `REPEATABLE READ`** the first fix declined, since the catalog as last read would have become the whole transaction's snapshot. With MinIO frozen, such a session's `pg_cancel_backend` had not returned after 40 s.
Now that snapshot lasts for the one statement, and the transaction takes its own with the next.
