# Z3541. A lake's table can name another's file that lies in no table's folder
Status: fixed
Found by: a developer (a model), fixing Z3198
Test: `IcebergCatalogTest.aTableGivesNoFileThatAnotherHasImported`, `IcebergCatalogTest.whateverAWriterPutsInMetadataNoOtherTablesFileIsRead`

[Z3198](Z3198-table-names-a-neighbours-file.md) knew a file's owner by the folder in which it lies. A file that was imported from elsewhere in `locations`, or written under a shared `write.data.path`, has none. Two tables that a catalog lets share one folder are not told apart either.

Refusing such files was tried for [Z2516](Z2516-table-names-any-file.md), and refused sound tables. Reading all tables' manifests would show that two list a file, but not whose it is.

**No rule on files can tell.** In the test, the importer and the follower each list the same path, by the same call. The first must be read and the second refused, and only times that each writer sets tell them apart.
Asking for a grant on every table that lists the file would need all manifests of the lake for each read, and would let a writer lock a neighbour's readers out. That was not built.

**Tried and dropped:** a file in no table's folder is read only if `locations` names a folder that holds it, and `warehouse` alone is not enough. The test then passed, and so did 45 of the other 46 in its class.
But it refused the sound table of `aRenamedTableMayKeepItsDataAndMetadataInFoldersOfItsChoice`, which has a `write.data.path` of its own. Naming that folder, the only remedy, opens it to every table again.
So the rule stops ordinary tables and protects none that is in use. A fix needs an administrator's word on which table owns which folder, which was a new feature.

**Fix.** [An administrator now says that](../../whose-files.md), by a template for the catalog and by folders for single tables.
