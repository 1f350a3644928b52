# Z3384. A reader's join through a view can hold its large side
Status: open
Found by: an independent tester (a model), on the fixes of views and queries
Test: `BlindStatisticsTest.aNarrowRangeIsExpectedToBeSmallerThanAWideOne`

A join of the newest 3 rows to 1.5 million took 3.0 s instead of 0.3 s by equality, and 11.9 s instead of 0.5 s by `starts_with`. The rows are right.
Since [Z2616](fixed/Z2616-join-order-tells-a-hidden-value.md), such a statement is planned without the columns' ranges, so `BETWEEN` looks narrower than `>`.

Running the owner's plan while showing another [was rejected](../hidden-rows.md#plans). A fix would choose the held side at run time, by the rows that the view lets through.
