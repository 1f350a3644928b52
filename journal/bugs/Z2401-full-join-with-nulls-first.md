# Z2401. A FULL JOIN in descending order asks about every row
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aFullJoinStopsWhereNullsComeFirst`

With a model predicate on one side, `ORDER BY id DESC LIMIT 10` made 3,000 calls, while `EXPLAIN` promised 33.

`FullJoinAsLeft` lists that side's rows as if they had no partner, so their key is NULL and they sort first. The test for a partner comes only after their call. A fix would put it before.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
