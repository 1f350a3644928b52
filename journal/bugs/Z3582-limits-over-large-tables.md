# Z3582. Over large tables, a LIMIT keeps a plan that asks about more rows than it needs
Status: open
Found by: its author (a model), while fixing Z410
Test: `MovedCallsTest.aLimitOverManyGroupsAsksNothingAfterItsLast`

Listing [candidates first](../candidates-first.md) sorts them all, and brings their partners into one task. The planner does that only where [the calls at stake are worth it](../../docs/internals/planner.md#thresholds). The rows are right.

- One `GROUP BY` or window with over 100,000 candidates, or 64 MB of rows, still streams. It asks on until a row passes that ends its last group.
- `LIMIT 10 OFFSET 2000` over a lateral aggregate of 230 MB made 8,039 calls.
- With partners of over 4 GB, a LIMIT has all its earlier gaps.

**Tried.** With candidates for every such `GROUP BY`, `LIMIT 3000` over a million rows passed 30 s, since the partners spilled and each round read them again. A fix would keep spilled partners in a file with an index.
