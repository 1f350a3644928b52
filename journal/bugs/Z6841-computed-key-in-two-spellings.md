# Z6841. A computed column that is selected twice is grouped otherwise than in PostgreSQL
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `DialectTest.anExpressionIsTheKeyOfTheFirstColumnThatComputesIt`

Grouping sets can give other NULLs than PostgreSQL's if a computed column is selected twice, and grouped both by position and by expression. Select it once.

**Cause.** A computed column is compared with a key only once it is bound. This is what is left of [Z6453](fixed/Z6453-grouping-sets-go-by-spelling.md).
