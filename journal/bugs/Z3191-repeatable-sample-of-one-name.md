# Z3191. A REPEATABLE sample takes the same rows from files of one name
Status: open
Found by: a developer (a model), reviewing the fix of Z2650
Test: `IcebergCatalogTest.aRepeatableSampleDrawsFilesOfOneNameApart`

Two imported files named `part-0.parquet` gave the same 19 of 200 positions. `TableBinder.drawByIdentity` hashes only a path's last part, as estimates did before [Z2650](Z2650-files-of-one-name-share-draws.md).

No fix was tried. Hashing the whole path would change every such sample once.
