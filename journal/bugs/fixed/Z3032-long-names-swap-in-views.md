# Z3032. Columns whose names share 63 bytes swap their values in a view
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `ViewColumnsTest.longNamesThatBeginAlikeKeepTheirValues`

Cut names were numbered in the order of the day's files, and a view matched its columns by those numbers. It now keeps the whole names, by the mechanism of [Z3021](Z3021-view-changes-its-rows.md).
The same fault in loads is [Z3120](Z3120-long-names-swap-between-loads.md). A suffix made from the whole name would have renamed columns that stored SQL uses.

The test was seen to fail first. No tester had tried the fix when this was written.
