# Z3301. Under `REPEATABLE READ`, a migrated PostgreSQL column is read as NULL
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `PostgresCatalogTest.repeatableReadFailsOnlyOnceADefinitionHasChanged`

The fix of Z2513 caused it. The kept snapshot holds no lock, and its check read the columns' definitions at that snapshot, while the query found them by their present names. `SnapshotCheck` now also fails if the catalog's row for a column, a view's query or a partition has been replaced by a committed transaction. That refuses a harmless change of a column too. No tester has tried this second fix.
