# Z2516. A lake's table can name any file that the nodes can read
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `IcebergCatalogTest.aFileOutsideTheWarehouseNeedsAnAllowedLocation`

A user read an administrator's export through a table that listed it. A new catalog now keeps each table's files to the warehouse in which the table lies, and the option `locations` names other folders. The first default was the table's own folder, but that refused a sound table whose delete file lay beside it. So one table of a lake can still name another's files, unless the catalog hands out keys. A writer can set a table's location, so that counts only if the catalog's own metadata file lies there. Keys that the catalog hands out are its own affair.

Catalogs of earlier releases keep reading any file until the option is set, since a table with imported files would otherwise stop a night's job. A catalog that will write its metadata wherever it is told still needs a list of folders. No tester has tried the fix.

Fixed later: [Z3193](Z3193-older-catalog-reads-any-file.md). A catalog of an earlier release still reads any file.

Fixed later: [Z3198](Z3198-table-names-a-neighbours-file.md). A lake's table can name another table's files.

[Folders that an administrator gives](../../whose-files.md) have since replaced the warehouse.
