# Z3198. A lake's table can name another table's files
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2516
Test: `IcebergCatalogTest.aTableGivesNoFileOfAnotherInItsWarehouse`, `IcebergCatalogTest.aTableGivesNoFileOfOneThatLiesInItsFolder`

A user with a grant on one table read it though it listed a file of another. [Z2516](Z2516-table-names-any-file.md) confines files to the warehouse, since the table's own folder refused sound tables.

**Fix.** For a file outside the table's own `data` and `metadata`, `TableFolders` looks in each folder above it for Iceberg's metadata, and refuses the file if that is another table's. It goes by the UUID, so a renamed or moved table keeps its old files. Listing the other table's folder in `locations` allows the sharing.
**Cost:** such files need the right to list, and a listing for each folder and minute. The tests were seen to fail first. No tester has tried the fix.

The fix of [Z3541](Z3541-file-in-no-tables-folder.md) has replaced this one.
