# Z2513. `REPEATABLE READ` does not hold for catalogs
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresCatalogTest.repeatableReadKeepsOneSnapshotOfAllTables`, `OutsideWritesTest.repeatableReadKeepsATablesSnapshot`

A count went from 1 to 2 within a transaction, since each statement took its own snapshot of a lake or of PostgreSQL. The transaction now keeps them, at the cost of a connection. See [the design](../../outside-identity.md). An independent tester (a model) then found Z3301 and Z3302.
