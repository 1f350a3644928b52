# Z380. `DISTINCT ON` a subquery is refused though `ORDER BY` starts with it
Status: fixed
Found by: an independent tester (a model), as a lead that a developer (a model) then reproduced
Test: `DialectTest.functionsCopiedColumnsAndReturningAgree`

**How it showed.** `SELECT DISTINCT ON (f(g, g)) ... ORDER BY f(g, g)` gave 42P10 if the body of `f` had a subquery, and so did a subquery written in both places. The test failed with that error.
The repeated argument, which the lead blamed, plays no part.

**Cause.** Keys outside the select list were compared once bound, and a subquery gets new variables each time.

**Fix.** Keys that are written alike are one column. Two spellings of one subquery, such as with and without a table's name, are still two keys.
