# Z2511. A lake's table that is made again is read with the old table's keys
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `IcebergCatalogTest.aTableThatIsMadeAgainElsewhereGetsItsOwnKeys`

S3 answered 403 for up to five minutes, since each node cached a table's keys by its name. The cache now goes by the table's location too. No tester has tried the fix.
