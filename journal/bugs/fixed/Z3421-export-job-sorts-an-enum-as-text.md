# Z3421. An export job sorts an enum as text
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `PostgresCatalogTest.anExportJobOrdersAnEnumAsItsStatementDoes`

`StagedRows` took the sort off before `RankEnums` had run, and sorted the stored texts. It now applies that rule first, and stores the ranks. The tests were seen to fail first. No tester has tried the fix.
