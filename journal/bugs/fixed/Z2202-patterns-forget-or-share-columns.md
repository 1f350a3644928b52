# Z2202. Patterns forget their columns, or take those of another
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `LaterLoadsTest.aTableKeepsTheColumnsOfAllItsPatterns`, `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`, `LoadRecordTest.aRecordOfAnEarlierReleaseKeepsItsFilesAndColumns`

Z2303 is its second half. A table kept only 16 feeds, so 17 patterns evicted each other. And any two digits counted as a date, so `shop_11` and `shop_22` were one feed. Either way `SELECT *` filled other columns.

Feeds now lie in the record's segments, without a limit, and only dates are folded: see [the design](../../later-loads.md). Its test was seen to fail first, and the tester's script now passes. An independent tester (a model) then tried the fix, and found Z3341.

A pattern with no feed of its own goes on from the one that 0.4.0 stored under its old name. So on such a table a new `shop_33` still starts with the shops' shared columns. The old name does not say which patterns it stood for,
and starting afresh would move the columns of every existing load.

Fixed later: [Z3187](Z3187-numbered-folder-takes-old-columns.md). On an upgraded table, a new numbered folder took other folders' columns.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
