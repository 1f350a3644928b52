# Z3222. Behind a subquery, a LIMIT keeps any rows of a recursion
Status: fixed
Found by: a developer (a model), fixing Z2408
Test: `ListOrderTest.soItDoesForARecursionBehindASubquery`, `ListOrderTest.aLimitKeepsTheFirstRowsOfAListOfAnyLength`, `PresortedTest.soDoesALeftJoinOverSeveralRounds`

A join or a subquery spread the rows over the workers. [Z2408](Z2408-limit-over-a-long-list.md)'s fix sorted them again, but not those of a recursion or a very long series, which may be endless.
Nor did it sort a series that is joined to `VALUES`, which a tester had left as a lead, or left-joined to a table.

Such a list now [streams past its joins](../../streamed-lists.md). Only the first test was run without the fix. No tester has tried the fix.

The rest is [Z3563](Z3563-long-list-in-second-place.md).
