# H13. A wide Parquet file ends a worker
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `OperatorMemoryTest.aParquetFileWithHundredsOfTextColumns`

**How it showed.** Reading all 400 text columns of a file that pyarrow wrote ended a worker of 1 GB in 3 of 5 tries.

**Cause.** A split reserves at most 16 MB, but the reader holds a page and a dictionary of about 1 MB each for every column.

**A fix would** reserve by the columns that are read, and fail with 53200 if they cannot fit. None has been tried.
