# Z3384. A reader's join through a view can hold its large side
Status: fixed
Found by: an independent tester (a model), on the fixes of views and queries
Test: `CountedViewsTest.aJoinHoldsTheSideThatIsCountedSmall`

A join of the newest 3 rows to 1.5 million took 3.0 s instead of 0.3 s by equality, and 11.9 s instead of 0.5 s by `starts_with`. The rows were right.
Since [Z2616](Z2616-join-order-tells-a-hidden-value.md), such a statement is planned without the columns' ranges, so `BETWEEN` looks narrower than `>`.

The statement now first [counts the rows that the view lets through](../../hidden-rows.md#joins). The old test asked the blind estimates to tell the two conditions apart, which they must not, so it was replaced.
