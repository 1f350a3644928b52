# Z407. Other engines' filters miss the very least integers in a table that is partitioned by truncate

Status: fixed
Found by: a lead of an independent tester (a model), on tables
Test: `PruningEdgesTest.aRowWhosePartitionWouldWrapAroundIsRefused`, `PruningEdgesTest.rowsThatAreAlreadyInAWrappedPartitionCanBeRewrittenButNotAddedTo`

With `truncate(i, 10)`, PyIceberg's `i < 0` and `i = -2147483648` missed the rows at -2147483648 and -2147483647, and likewise for `bigint`. Our own queries were right
for eight conditions on three types, and so was PyIceberg with a width of 8.

The partition of such a row is below the type's least value. Iceberg's Java library, which files our rows, wraps it around to a large positive number. PyIceberg does not.

No stored value suits both: each library looks for `i = ...` in its own partition, and PyIceberg's does not fit in the column.

**Fix.** A change that adds rows to such a partition fails with 22003. It may write as many as the files that it changes held there, so a table that already has them can be compacted and mended. Other engines go on missing those rows until they are deleted or updated. Only values within one width of the least are hit, and none if the width is a power of two.

The check is made when the files are staged, since a worker's writer cannot tell a new row from a rewritten one.
