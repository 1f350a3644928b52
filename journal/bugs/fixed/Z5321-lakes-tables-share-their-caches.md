# Z5321. A lake's table gets what another table left in a node's caches
Status: fixed
Found by: a developer (a model), on reading the scanner for Z3541
Test: `IcebergCatalogTest.whateverAWriterPutsInMetadataNoOtherTablesFileIsRead`

A table that named another's manifest was refused only if no node had it in memory. Otherwise the manifest was used, so its paths showed in errors. By reading, its bounds decided whether a filter failed, and the same held for footers, samples and deletes, also under keys that the catalog handed out. Rows of data files were always checked.

**Fix.** [Each cache's key includes the table](../../whose-files.md#the-caches). The test fails if the table is left out of the keys.
