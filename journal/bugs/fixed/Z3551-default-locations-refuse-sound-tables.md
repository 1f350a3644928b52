# Z3551. The default locations refuse sound tables
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `IcebergCatalogTest.aRenamedTableMayKeepItsDataAndMetadataInFoldersOfItsChoice`

A regression of [Z2516](Z2516-table-names-any-file.md). A table's location counted only if its metadata lay in `metadata/`, and gave the warehouse only if it ended with the table's present name.

**Fix.** A folder of any name in the table's namespace counts, if the metadata lies anywhere in it. A table that has moved to another namespace and has files outside its folder still needs `locations`. The tests were seen to fail first. No tester has tried the fix.
