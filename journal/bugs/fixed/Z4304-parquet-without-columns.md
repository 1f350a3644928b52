# Z4304. A Parquet file without columns stops its feed
Status: fixed
Found by: an independent tester (a model), as a lead on loads
Test: `OnlyNewTest.aParquetFileWithoutColumnsHasNoRows`

For an empty table, pyarrow writes a row group with no columns. Trino's reader refuses that, so every read of the folder called the file unreadable.

`Footer` now drops a row group that has neither columns nor rows. The test was seen to fail first. It cost nothing.
