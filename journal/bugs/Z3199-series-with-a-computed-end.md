# Z3199. Behind a subquery, a LIMIT does not stop a long series whose end is computed
Status: open
Found by: a developer (a model), fixing Z3380
Test: `ListOrderTest.aLimitStopsALongSeriesWhoseEndIsComputed`

The fix of [Z2408](Z2408-limit-over-a-long-list.md) sorts such a series, whose length the planner cannot know. Not sorting would give any gap for the first one up to `(SELECT max(id) ...)`, and a wrong answer is worse than a wait.
A fix needs a join that streams one side in order.
