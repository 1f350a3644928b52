# Z601. An unordered list is sorted by the labels' text, though the labels have another order
Status: fixed
Found by: an independent tester (a model), on the fixes of labels, schemas and races
Test: `CollectedListsTest.orderedLabelsLeaveAListOfTheirOwnAggregateAsItIs`

In `SELECT array_agg(n ORDER BY id), array_agg(id)`, with the first list as labels, the second comes sorted by `n`. SQL promises it no order, but without the call it follows the table, and the manual says that the two stay in step.

[M1](M1-sorted-labels-tear-lists.md)'s fix puts the labels' text after each list's own order, where it should put the labels' whole order.

**Fix.** No list follows another's values any more. See [Collected lists](../../collected-lists.md).
