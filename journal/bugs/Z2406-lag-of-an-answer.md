# Z2406. lag of an answer asks about every row if the LIMIT's order is not the window's
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.lagOfAnAnswerStopsInAnotherOrder`

`lag(ai_complete(body)) OVER (ORDER BY id)` under `ORDER BY id DESC LIMIT 10` made 3,000 calls.

The call stays below the window. At temperature 0, a fix would shift the text and ask afterwards, but never about the default value.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
