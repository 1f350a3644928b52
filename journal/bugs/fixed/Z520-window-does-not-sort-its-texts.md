# Z520. `ai_agg` over a window does not sort its texts, so a rerun pays again
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `LargeGroupsTest.aWindowSortsItsTextsAsAGroupDoes`

The manual says that `ai_agg` without `ORDER BY` sorts its texts, so that an unchanged group is not paid for again. With `OVER (PARTITION BY g)` it does not. On 3 workers and a table of 4 files, five runs over 41 groups made 206 requests, and their answers differed. As a materialized view of the unchanged table, each refresh made 41 more. Ties under the window's own `ORDER BY` do the same. `GROUP BY g` pays once, as does `OVER (PARTITION BY g ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)`. A replay after a lost worker was not tried.

Cause, by the finder: `ModelCallBinder.collectTexts` appends the text to the `AggregateValue`'s `orderBy`. With `OVER`, `AggregateBinder` turns that into a `Rel.WindowValue`, which has no ordering of its own, so the texts come in the order in which they left the exchange. Z535 is the same for labels.

**Fix.** `SortWindowTexts` collects each text's rank beside it, and sorts the frame by rank and then by text. See [Collected lists](../../collected-lists.md).
