# Z3193. A catalog of an earlier release still reads any file
Status: open
Found by: a developer (a model), reviewing the fix of Z2516
Test: `OldEntriesTest.aCatalogThatWasStoredWithoutLocationsIsConfined`

[Z2516](Z2516-table-names-any-file.md) confines only new catalogs, since an upgrade would otherwise stop reads of imported files. The test checks a stored entry's meaning, and runs no old release. No fix was tried.
