# K13. `CANCEL QUERY` and `pg_cancel_backend` do nothing while the store is silent
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `SilentCatalogTest.aQueryIsCancelledWithoutTheCatalog`

**How it showed.** With MinIO frozen, both hung in an open session, and the query went on at its full quota. A CancelRequest worked.

**Cause.** `PortalRunner` does without a fresh catalog only for statements that `Monitoring.onlyWatches` accepts.

**A fix would** let these two, and `pg_terminate_backend`, use the cached catalog as well. None has been tried.
