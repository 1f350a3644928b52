# Z2404. Rows that OFFSET skips are paid for in joined groups
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.joinedGroupsThatAnOffsetSkipsCostNothing`

`LIMIT 10 OFFSET 2000` over a lateral aggregate of answers made 2,010 calls. So do groups and subqueries in a union's branch.

Those shapes are told only the sum of offset and count. Where no answer decides the rows or their order, a fix would choose the page first.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
