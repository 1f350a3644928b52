# Z2509. A lake's copy of our table is read with other columns' types
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `IcebergCatalogTest.aCopyOfOurTableWithItsPropertiesKeepsItsOwnTypes`

The text `007` was read as 7. The copy had our properties, which give types by field id, but new ids. A UUID among the properties would not have covered existing tables. So a table now counts as ours only if its folder is named as ours are, and each column has its property. Any other is read by its Iceberg types, and takes an `INSERT`. An independent tester (a model) found no regression, but did not try the first trigger.
