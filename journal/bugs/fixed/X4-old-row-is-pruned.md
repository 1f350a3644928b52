# X4. A filter misses a row from before 1970 whose time ends in .999999
Status: fixed
Found by: an independent tester (a model), stressing query execution
Test: `PruningEdgesTest.aRowThatIcebergFilesInThePartitionBeforeIsFound`, `ComparisonsTest.aRowThatIcebergFiledInThePartitionBeforeIsNotPruned`

For a negative time, Iceberg adds a microsecond without carrying it into the second. A row at .999999 of its partition's first second lands in the partition before, and `>=` pruned it.

The bound that prunes partitions is now one second lower for such constants. That also finds the rows that are already stored. [Z163](Z163-row-filed-in-the-wrong-partition.md) mends the filing.
