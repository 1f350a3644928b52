# Z3188. A function of 0.2.0 stays STABLE if its entry was written again
Status: open
Found by: a developer (a model), reviewing the fix of Z2010
Test: `OldEntriesTest.aFunctionOfUnknownVolatilityBecomesVolatileThoughAGrantRewroteItsEntry`

A grant or a rename added the field by whose absence [Z2010](Z2010-old-functions-count-as-stable.md) knows an old function. The test's entry is written by hand, and no old release was run.

No fix was tried. The entry equals that of a declared `STABLE` function, so a fix would have to judge by the body, and have some rightly stable functions declared again.
