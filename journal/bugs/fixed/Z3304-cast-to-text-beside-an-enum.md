# Z3304. `name::text` no longer matches `name` beside an enum
Status: fixed
Found by: an independent tester (a model), on the fixes of outside tables
Test: `PostgresCatalogTest.anEnumIsOrderedAsOnItsServer`

The fix of Z2512 kept every cast from text to text, so `GROUP BY name::text` failed with 42803. The cast is now dropped for tables' other columns, and for functions of them. It is still kept, and can still fail so, for a text that a subquery or a `CASE` computes. No tester has tried this second fix.

Fixed later: [Z3190](Z3190-computed-text-beside-an-enum.md). Beside an enum, a computed text does not match its cast to text.
