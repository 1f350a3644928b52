# Z537. Sorting labels puts them out of step with another subquery's list
Status: open
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.soDoThoseOfAnotherSubqueryOnTheSameTable`, `PromptsTest.soDoThoseBesideComputedLabels`

With `ARRAY(SELECT n FROM l)` as the labels, `ids[array_position(...)]` into `ARRAY(SELECT id FROM l)` gave another label's id, every time. [M1](M1-sorted-labels-tear-lists.md)'s fix kept lists in step only within one aggregate.

Descriptions from another subquery are out of step in the same way, if a second call takes the labels without them.

**What failed.** All lists of one table that the query could pair were given the order of the labels' column. That passed the first test and the finder's script. But it re-sorted lists that had been right ([Z620](Z620-list-sorted-away-from-ordered-labels.md)), and still missed
`FILTER`, `LIMIT` and a subquery that is written twice (Z622). It is undone. A fix has to find which lists really meet the labels, and start from the labels' own `ORDER BY`.

**Rejected.** Leaving the labels unsorted would help only for a table of one file, and would pay again in each run.
