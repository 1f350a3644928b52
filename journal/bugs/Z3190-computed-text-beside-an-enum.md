# Z3190. Beside an enum, a computed text does not match its cast to text
Status: open
Found by: a developer (a model), reviewing the fix of Z3304
Test: `PostgresCatalogTest.aComputedTextBesideAnEnumMatchesItsCastToText`

The binder cannot tell whether such a text is an enum's label, so it keeps the cast that [Z3304](Z3304-cast-to-text-beside-an-enum.md) drops for plain columns. `SELECT w ... GROUP BY w::text` then fails with 42803. No fix was tried.
