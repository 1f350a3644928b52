# Z2405. Under ORDER BY random() or a quotient, a LIMIT stops no calls of a subquery or group
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aSubqueryStopsUnderAKeyThatCanFail`

Such a query made 3,000 calls, and 33 when sorted by a difference.

`Demand` hands down no key that is volatile or can fail, so the sort stays above the calls. A fix would compute the key once below them, and still raise the error of a row that is returned.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
