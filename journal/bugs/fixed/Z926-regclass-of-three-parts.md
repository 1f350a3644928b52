# Z926. `regclass` and `has_table_privilege` do not find a catalog's table
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `IcebergCatalogTest.privilegeFunctionsTakeANameOfThreeParts`

They knew only the spelling `"lake.support".tickets`, and said that `lake.support.tickets` does not exist. They now take both, for the tables that the user's listings show.
