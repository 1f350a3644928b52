# Z3189. PostgreSQL's enum is ordered as text in an array
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2512
Test: `PostgresCatalogTest.anEnumInAnArrayIsOrderedAsOnItsServer`, `PostgresCatalogTest.generatedExpressionsOfAnEnumAreOrderedAsOnItsServer`, `PostgresCatalogTest.labelsKeepTheirOrderBesideOtherText`

For sad, fine and glad, `max` over an unnested array gave sad, where the server gives glad. `RankEnums` ([Z2512](Z2512-enum-ordered-by-labels.md)) did not follow a value into an array, and gave up where it met any other text.

**Fix.** `EnumValues` says which expressions pass labels on, in arrays too. A label's rank was an integer, which could stand for neither an array nor another text. It is now a text that sorts as the label does, so the rewrite keeps every type.
The server refuses to mix an enum with text. Refusing too would have broken `ORDER BY coalesce(m, 'none')`, so other texts sort after all labels. A comparison with one fails with 22P02, as a misspelt label does there. Enums whose orders contradict each other fail with 42804.

The tests were seen to fail first. No tester has tried the fix. Fixed later: [Z3540](Z3540-older-job-orders-an-enum-as-text.md).
