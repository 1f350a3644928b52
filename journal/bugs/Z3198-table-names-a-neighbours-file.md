# Z3198. A lake's table can name another table's files
Status: open
Found by: a developer (a model), reviewing the fix of Z2516
Test: `IcebergCatalogTest.aTableGivesNoFileOfAnotherInItsWarehouse`

A user with a grant on one table read it though it listed a file of another. [Z2516](Z2516-table-names-any-file.md) confines files to the warehouse, since the table's own folder refused sound tables. Nothing else was tried.
