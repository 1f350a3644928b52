# Z3300. An enum's label that is renamed during a read loses rows
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `PostgresSnapshotTest.aLabelThatIsRenamedAfterTheSnapshotFailsTheRead`, `PostgresCatalogTest.repeatableReadFailsOnlyOnceADefinitionHasChanged`

The fix of Z2512 caused it. The server prints labels as they are now, and an unknown one has no rank, so a cursor gave 50,112 of 400,000 rows. Each part of a table with an enum now fails with 58030 if a label was renamed after the snapshot. No tester has tried this second fix.
