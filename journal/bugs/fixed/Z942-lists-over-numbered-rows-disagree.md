# Z942. Two lists over `row_number`, `DISTINCT ON` or a recursion are paired at random

Status: fixed
Found by: an independent tester (a model), on collected lists
Test: `CollectedListsTest.sortedLabelsOfRowsThatAWindowPicksAreBoughtOnce`, `CollectedListsTest.listsOverTheSameRowsAgreeWithEachOtherAndWithTheNextRun`, `CollectedListsTest.descriptionsThatCannotBePairedAreRefused`

The fix of [Z534](Z534-labels-and-descriptions-paired-at-random.md) broke the ties of a list and of a sort, but not those of a window beneath them. Each subquery numbered tied rows as they came, so labels got other rows' descriptions and ids, and each run paid again.
A recursion's rows are numbered as they arrive, and that number passed for an order, so the refusal missed it.

**Fix.** `BreakListTies` orders the windows beneath a list by origin too, and takes arrival for no order where the rows come from a table.
Labels from a recursion are still not sorted for the model, since its order can mean something, as a chain of ancestors does. The manual asks for `ORDER BY` there.
