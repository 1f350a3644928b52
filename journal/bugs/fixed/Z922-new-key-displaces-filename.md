# Z922. A new key takes the place of `filename` in a load
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `OnlyNewTest.aNewKeyDoesNotTakeThePlaceOfFilename`

`filename` was always last. When a file brought a new key, `INSERT ... SELECT *` put its value in the column of paths, and the path in the next one.

The record of a load now keeps the position that `filename` first had.
