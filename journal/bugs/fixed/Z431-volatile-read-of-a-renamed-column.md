# Z431. After a column is renamed, an UPDATE through `next_id()` stores duplicates again
Status: fixed
Found by: an independent tester (a model), on the fixes of restores, the audit, functions and views
Test: `VolatileFunctionsTest.aColumnIsKnownUnderItsNewName`

[Z341](Z341-volatile-function-misses-its-own-rows.md)'s guard compared names, and a function knows columns by the names that they had when it was made. It now compares positions in the table. It costs nothing.
The last check of the finder's script, on `RETURNING`, still fails, and is in Z341's open part.
