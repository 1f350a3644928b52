# Z1465. Comparing PostgreSQL columns of two collations fails
Status: fixed
Found by: an independent tester (a model), on 164 filters, compared with a local copy
Test: `PostgresCatalogTest.columnsOfTwoCollationsCanBeCompared`

`WHERE a = b` was sent as it stood, and the server could not choose a collation (58030). No release had this.

**Fix.** Two text columns are compared with `COLLATE "C"`, and an `IN` with two is not sent.
