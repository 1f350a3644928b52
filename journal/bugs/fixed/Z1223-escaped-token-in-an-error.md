# Z1223. An error shows a catalog's token if the server escapes it
Status: fixed
Found by: an independent tester (a model), on earlier testers' fixes
Test: `IcebergCatalogTest.anIssuedTokenThatTheCatalogRepeatsIsNotShown`

An error body that is not in Iceberg's form is quoted as it came. If it repeated the bearer token with `/` written as `\/`, the mask of Z924 missed it, and a user with a grant on one table saw it.

**Fix.** `EchoedSecrets` matches each character as it is, and as a URL, a form or JSON escapes it.

**Limit.** A secret that the server cuts short, or encodes in another way, is not recognised.
