# Z1463. A catalog that stages a table only once fails the write at its commit
Status: fixed
Found by: an independent tester (a model), on a proxy that answered a second staging with 409
Test: `OutsideWritesTest.aCatalogThatStagesATableOnlyOnceIsRefusedBeforeAnyRowIsComputed`

`CREATE TABLE AS` computed all its rows, and then failed with 42P07 for a table that did not exist. No release had this, and no real catalog was tried.

**Fix.** The table is staged twice at the start. A refusal is 0A000, and says to use `INSERT`.
