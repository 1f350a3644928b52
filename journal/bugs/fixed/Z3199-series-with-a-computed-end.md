# Z3199. Behind a subquery, a LIMIT does not stop a long series whose end is computed
Status: fixed
Found by: a developer (a model), fixing Z3380
Test: `ListOrderTest.aLimitStopsALongSeriesBehindASubquery`, `ListOrderTest.aLimitKeepsTheFirstRowsOfAListOfAnyLength`

The fix of [Z2408](Z2408-limit-over-a-long-list.md) sorted such a series, whose length the planner cannot know. It now [streams past its joins](../../streamed-lists.md).
The first test's query was seen to time out before. No tester has tried the fix.

Still open: [Z3564](../Z3564-endless-list-beside-a-large-table.md).
