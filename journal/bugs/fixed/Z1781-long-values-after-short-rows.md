# Z1781. Long values after many short rows fail with 53200
Status: fixed
Found by: a developer (a model), fixing Z1300, and confirmed by an independent tester (a model)
Test: `LongValuesTest.longValuesCanBeComputedAfterManyShortOnes`

On nodes of 1 GB, an expression that gave 20,000 short texts and then 500 of 1 MB failed with 53200. Each slice of rows was sized by the one before it.

**Fix.** Functions already announce the bytes that they are about to make. `RowSlices` abandons a slice that announces over 16 MB, and starts it again with a quarter of the rows.
`random()` and its like are drawn before that, once for each row, or rows with large results would be drawn anew until they were small. An expression with any other volatile call, such as `read_file`, is never started again.

A scan's pages are still sized by earlier rows: see [Z3221](Z3221-scan-pages-after-short-values.md). An independent tester (a model) then found no regression, but did not try the bug's own trigger.
