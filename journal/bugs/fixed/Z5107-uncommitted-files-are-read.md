# Z5107. Uncommitted and replaced files are read
Status: fixed
Found by: an independent tester (a model), from other systems' reported faults
Test: `FilePathsTest.onlyTheFilesThatDatabricksHasCommittedAreRead`, `FilePathsTest.onlyTheFilesThatASparkStreamListsAreRead`, `FilePathsTest.anIcebergTablesDataIsRefused`

A pattern skipped the markers of Databricks and the log of a Spark stream as hidden names, and read every data file beside them. So the rows of a failed or overwritten write came twice. In an Iceberg table's folder it read deleted rows.

`SparkCommits` now applies both kinds of marker. Refusing such folders would have been simpler, but they are what Spark ordinarily leaves, and have no other reader here. An Iceberg table has `read_iceberg`, so its `data` folder is refused.

The tests write the markers themselves. No folder from a real Databricks was at hand. A path that names one file reads it whatever the markers say.
