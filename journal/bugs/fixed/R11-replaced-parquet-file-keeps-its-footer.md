# R11. A replaced Parquet file is read through its old footer
Status: fixed
Found by: an independent tester (a model), on a review of the design
Test: `FilePathsTest.aReplacedParquetFileIsNotReadThroughItsOldFooter`

Footers were cached by name, size and time, and S3 gives the time in whole seconds. A file that was written again within a second was pruned
by its old bounds. The cache's key now has the tag of [J10](J10-replaced-file-read-at-its-old-length.md).
