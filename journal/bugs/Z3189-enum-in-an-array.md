# Z3189. PostgreSQL's enum is ordered as text in an array
Status: open
Found by: a developer (a model), reviewing the fix of Z2512
Test: `PostgresCatalogTest.anEnumInAnArrayIsOrderedAsOnItsServer`

For sad, fine and glad, `max` over an unnested array gives sad, where the server gives glad. `ORDER BY ARRAY[m]` differs too. `RankEnums` ([Z2512](Z2512-enum-ordered-by-labels.md)) does not follow a value into an array.
An enum beside other text, or in a job that 0.4.0 accepted, has no test. No fix was tried.
