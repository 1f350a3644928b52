# Z537. Sorting labels puts them out of step with another subquery's list
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `CollectedListsTest.listsOfTwoSubqueriesOnOneTableStayInStep`, `CollectedListsTest.aListStaysInStepWithComputedLabels`

With `ARRAY(SELECT n FROM l)` as the labels, `ids[array_position(...)]` into `ARRAY(SELECT id FROM l)` gave another label's id, every time. [M1](M1-sorted-labels-tear-lists.md)'s fix kept lists in step only within one aggregate.

Descriptions from another subquery are out of step in the same way, if a second call takes the labels without them.

**What failed.** All lists of one table that the query could pair were given the order of the labels' column. That passed the first test and the finder's script. But it re-sorted lists that had been right ([Z620](Z620-list-sorted-away-from-ordered-labels.md)), and still missed
`FILTER`, `LIMIT` and a subquery that is written twice (Z622). It is undone.

**Fix.** No visible list is sorted by value. Every list breaks its ties by the origins of its rows, and the call sorts a copy. See [Collected lists](../../collected-lists.md).
