# Z6112. A sound Parquet file with a newer logical type counts as damaged
Status: fixed
Found by: an independent tester (a model), from other systems' reported faults
Test: `QuarantineTest.aParquetColumnOfAnUnknownLogicalTypeIsNoDamage`

One column, which the statement did not read, had a logical type from a later version of the format. The load quarantined the file and committed without its rows.

Trino's converter fails on such a type, and any failure counted as damage. A footer that it refuses is now read once more without those types and their columns' bounds. Sound footers pay nothing for that.

That alone did not pass the tester's script: the column was then `bytea` beside another file's `text`, which failed the load. Such a column now yields to the other files' type, and fails only a statement that reads it.

The check of a column's own type first took a scan's hidden columns for the file's, so a scan that asked for its rows' origins failed with XX000. The full run of the tests found that.
