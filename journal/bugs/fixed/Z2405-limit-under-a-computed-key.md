# Z2405. Under ORDER BY random() or a quotient, a LIMIT stops no calls of a subquery or group
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aSubqueryStopsUnderAKeyThatCanFail`

Such a query made 3,000 calls, and 33 when sorted by a difference.

`Demand` hands down no key that is volatile or can fail, so the sort stays above the calls.

**Fixed** by [candidates first](../../candidates-first.md). The key is computed once, for the candidates. A row whose key fails comes first, and raises its error only if it passes. The queries make 32 to 63 calls. The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
