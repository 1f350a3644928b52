# Z2402. EXCEPT asks about the rows that its plain side removes
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.exceptAsksNothingAboutTheRowsThatItRemoves`

Under `LIMIT 10` that made 2,950 calls, where `NOT EXISTS` makes 54.

`LowerSetOperations` narrows the first query by the second only for `INTERSECT`. The negated test would serve `EXCEPT`, but only if it compares every column and none is an answer.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
