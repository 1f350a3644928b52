# Z1781. Long values after many short rows fail with 53200
Status: open
Found by: a developer (a model), fixing Z1300, and confirmed by an independent tester (a model)
Test: `LongValuesTest.longValuesCanBeComputedAfterManyShortOnes`, `RepeatedLongValuesTest.pagesStaySmallWhenLongValuesFollowManyShortOnes`

On nodes of 1 GB, an expression that gives 20,000 short texts and then 500 of 1 MB fails with 53200, in a filter or in `CREATE TABLE AS`. With the long ones first, both work. No node is lost.

The likely cause is that pages are sized by the rows before them, as [a scan's are](Z1300-repeated-long-values-fill-the-heap.md). The second test shows a scan's oversized page.
No scan was seen to fail, with up to 8,000 stored values of 100 kB or 2,000 of 400 kB after 20,000 short ones.
