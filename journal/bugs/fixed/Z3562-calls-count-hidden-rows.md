# Z3562. The calls of a view that hides rows by an answer count those rows
Status: fixed
Found by: a developer (a model), with a generated test of hidden rows
Test: `HiddenRowsTest.noCallTellsOfHiddenRowsOrColumns`, `ViewBarrierTest.aViewThatHidesRowsByAnswersServesItsOwnerAndIsLentOnceMaterialized`

The reader pays for such a view's calls. So `EXPLAIN ANALYZE` showed 39,166 cache hits for a view of 12 rows. Tokens, budgets and the count of failed rows tell as much.

**Tried and dropped:** a plan that hides rows reports only what it paid for, with no cache hits, shared calls or proxy answers. The first test then passed. The second was written against that build, and both of its cases failed:

- With `model_cache = 'only'`, a notice said "10 model calls failed and gave NULL" for 10 hidden rows. Leaving it out would make missing answers silent.
- With `model_cache = 'off'` and `max_model_calls = 1`, the outcome differed by the hidden rows. A budget gives the count of their distinct inputs by bisection.

So the change took true figures from every reader of a view, and kept nothing from one who asks.

**The fix** refuses such a view to that reader, who gets a materialized view instead: see [calls and errors behind a barrier](../../behind-a-barrier.md).
