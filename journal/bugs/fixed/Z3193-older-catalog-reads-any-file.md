# Z3193. A catalog of an earlier release still reads any file
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2516
Test: `OldEntriesTest.aCatalogOfAnEarlierReleaseGivesItsTablesNoFolder`

[Z2516](Z2516-table-names-any-file.md) confined only new catalogs, since an upgrade would otherwise stop reads of imported files.

**Fix.** A catalog without `locations` has the default. Each node reads the option from the catalog's newest definition, so it binds unfinished jobs too, and widening it lets them resume.
**Cost:** after the upgrade, a table with files outside its warehouse fails with 42501 until their folder is listed. The test checks a stored entry's meaning, and runs no old release. The tests were seen to fail first. No tester has tried the fix.

[Folders that an administrator gives](../../whose-files.md) have since replaced the warehouse.
