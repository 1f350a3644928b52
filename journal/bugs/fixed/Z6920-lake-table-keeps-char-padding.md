# Z6920. A new table in a lake keeps the padding of char(n)
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `OutsideWritesTest.aNewTableGetsTheValuesThatAnInsertWouldGiveIt`

After `CREATE TABLE lake.n.c AS TABLE accounts`, the copy of a `char(8)` column matched neither a literal nor its own source. An insert of the "missing" rows then doubled them all.

**Cause.** The lake's column is a string, and the rows were written with no cast. An `INSERT` had one.

**Fix.** `CatalogWrites` casts `char(n)`, and arrays of it, to text. The test compares the two ways to fill a table, for each type that Iceberg stores as another. It failed first, and the tester's script passes.
The cast's cost was not measured.
