# Z2406. lag of an answer asks about every row if the LIMIT's order is not the window's
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.lagOfAnAnswerStopsInAnotherOrder`

`lag(ai_complete(body)) OVER (ORDER BY id)` under `ORDER BY id DESC LIMIT 10` made 3,000 calls.

The call stays below the window.

**Fixed** by [candidates first](../../candidates-first.md). The function looks up its neighbour by place, as do `lead`, `first_value`, `last_value` and aggregates over short frames. The query makes 10 calls. The other functions are [Z3581](../Z3581-plans-without-candidates.md). The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
