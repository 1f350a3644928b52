# Z924. An error can show the token that a catalog's OAuth issued
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `IcebergCatalogTest.anIssuedTokenThatTheCatalogRepeatsIsNotShown`

If a catalog repeated the bearer token in an error, any user with a grant on one table saw it. Only the variable's own value was masked.

We now fetch the token ourselves, and so can mask it. The client's secret is also masked as a form encodes it.
