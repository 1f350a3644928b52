# Z3190. Beside an enum, a computed text does not match its cast to text
Status: fixed
Found by: a developer (a model), reviewing the fix of Z3304
Test: `PostgresCatalogTest.aComputedTextBesideAnEnumMatchesItsCastToText`

`SELECT w ... GROUP BY w::text` failed with 42803. The binder could not tell whether a computed text was an enum's label, so it kept the cast that [Z3304](Z3304-cast-to-text-beside-an-enum.md) drops for plain columns.

**Fix.** Each variable knows whether it may hold labels, by the rule that the planner uses ([Z3189](Z3189-enum-in-an-array.md)). One that is not told its sources may, so an omission keeps a cast and never changes an order. The tests were seen to fail first. No tester has tried the fix.
