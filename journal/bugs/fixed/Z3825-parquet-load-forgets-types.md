# Z3825. A later load of Parquet forgets a column's type
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `LaterLoadsTest.parquetFilesOfOtherTypesLoadAsOneReadTakesThem`

After a file of doubles, one of integers made `v / 2` store 3 for 3.5. Timestamps that had lost their zone shifted, where one read of both files fails. 0.4.0 did the same.
A column took its earlier type only if it had no values.

The earlier type is now united with the new one as in one read, or the load fails with 42804. A column of only NULLs leaves no type behind. The test was seen to fail first, and the tester's script now passes, on local files.

**Cost.** A feed whose column really changes its type needs `union_by_name => true` once. So may one whose column had only NULLs in its last load by 0.4.0.
