# Z3563. A LIMIT keeps any rows of a recursion in a union, or on the right of a join
Status: open
Found by: a developer (a model), fixing Z3222
Test: `ListOrderTest.soItDoesForALateralRecursion`; the fixed part: `ListOrderTest.soItDoesForARecursionInAUnion`, `ListOrderTest.aLimitKeepsTheFirstRowsOfAListOfAnyLength`, `ListOrderTest.aLimitStopsAnEndlessListThatCannotStreamInOrder`

Only the leading list of a plan could [stream in order](../streamed-lists.md). A union's branches ran side by side, and a join held its right side. So a LIMIT took any rows of a recursion there, or of a series of over ten million rows.

**Fixed.** A union of lists reads [its branches in turn](../streamed-lists.md#lists-in-second-place), and the longer of two joined lists leads.

**Cost.** Such a union runs in one task. That was not measured.

**What failed.** At first every such list got its sort. Three queries that had given rows then hung: a random answer in an endless branch stayed below the sort, and a join, inner or left, with an endless list waited for partners that never came.

**Open.** So these are still not sorted:
- a list with a random answer, or with a call outside a condition;
- an endless list on the right of a join that has a condition;
- a lateral recursion, and a product of over ten million rows for each leading row;
- any such list in a materialized view or a job of 0.4.0 that has random answers, since it finds those by its plan.
