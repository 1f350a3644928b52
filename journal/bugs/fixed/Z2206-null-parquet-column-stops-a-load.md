# Z2206. A Parquet column of only NULLs stops a later load
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `LaterLoadsTest.aParquetColumnOfOnlyNullsHasTheEarlierType`

pandas gives such a column any type, which replaced the feed's, and the load failed with 42804. It now takes the earlier type, as it does beside an earlier file in one read. So does a column of empty lists. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
