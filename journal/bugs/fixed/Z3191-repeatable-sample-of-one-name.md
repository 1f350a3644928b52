# Z3191. A REPEATABLE sample takes the same rows from files of one name
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2650
Test: `IcebergCatalogTest.aRepeatableSampleDrawsFilesOfOneNameApart`

Two imported files named `part-0.parquet` gave the same 19 of 200 positions. `TableBinder.drawByIdentity` hashed only a path's last part, as estimates did before [Z2650](Z2650-files-of-one-name-share-draws.md).

**Fix.** It hashes the whole path for other engines' tables, by the same rule. Doing so only where a name repeats would redraw a table when its second such file came. **Cost:** each such sample changes once. The tests were seen to fail first. No tester has tried the fix.
