# Z3563. A LIMIT keeps any rows of a recursion in a union, or on the right of a join
Status: fixed in part, and the rest is no wrong answer
Found by: a developer (a model), fixing Z3222
Test: `ListOrderTest.aLimitKeepsAnyRowsOfALateralRecursion`; the fixed part: `ListOrderTest.soItDoesForARecursionInAUnion`, `ListOrderTest.aLimitKeepsTheFirstRowsOfAListOfAnyLength`, `ListOrderTest.aLimitStopsAnEndlessListThatCannotStreamInOrder`

Only the leading list of a plan could [stream in order](../../streamed-lists.md). A union's branches ran side by side, and a join held its right side. So a LIMIT took any rows of a recursion there, or of a series of over ten million rows.

**Fixed.** A union of lists reads [its branches in turn](../../streamed-lists.md#lists-in-second-place), and the longer of two joined lists leads.

**Cost.** Such a union runs in one task. That was not measured.

**What failed.** At first every such list got its sort. Three queries that had given rows then hung: a random answer in an endless branch stayed below the sort, and a join, inner or left, with an endless list waited for partners that never came.

**Tried and undone** (commits a494b0ef and 55bb86b2). A lateral recursion runs for all outer rows at once, and so gives each row's first round first. Running it for one row of a list after another kept the first rows with no sort.
But each round of each run starts a small task, so queries that had taken 0.1 s passed 40 s ([Z4443](Z4443-limit-slows-a-lateral-recursion.md)).

**Left as it is.** So these are still not sorted:
- a list with a random answer, or with a call outside a condition;
- an endless list on the right of a join that has a condition;
- a lateral recursion;
- a product of over ten million rows for each leading row;
- any such list in a materialized view or a job of 0.4.0 that has random answers, since it finds those by its plan.

**SQL leaves all of these open,** since the LIMIT has no `ORDER BY`. For two, PostgreSQL 17.10's own rows change with its plan:

| Query | By default | With another plan |
|---|---|---|
| `VALUES (4), (2), (9)` left joined with a series, `LIMIT 2` | 2, 4 | 4, 2 with hash and merge joins off |
| A lateral recursion from 11 and from 1, with `IN (SELECT ...)`, `LIMIT 3` | 11, 12, 13 | 1, 2, 3 with hash joins and nested loops off |

Nor does it keep a product in its written order: of three series, the second changed first. In the other cases it keeps the first rows in practice, but its manual promises no order.
Ours lists this among the [differences](../../../docs/reference/sql.md#differences-from-postgresql), and the test checks only the rows' count and membership.
