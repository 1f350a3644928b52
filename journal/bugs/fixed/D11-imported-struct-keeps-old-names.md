# D11. A renamed field of an imported struct keeps its old name
Status: fixed
Found by: an independent tester (a model), on storage and transactions, and again on loading files (U13)
Test: `ForeignIcebergTest.anImportedStructFollowsTheTablesSchema`

In a file without field ids, a struct's keys were the file's own names, so a renamed field kept its old one and a dropped field stayed.
`NestedJson` now walks the table's type and its name mapping along with the file's.
