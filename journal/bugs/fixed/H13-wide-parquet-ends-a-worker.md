# H13. A wide Parquet file ends a worker
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `OperatorMemoryTest.aParquetFileWithHundredsOfTextColumns`, `OperatorMemoryTest.wideReadersThatFitOnlyOneAtATimeLoseNoRowAndRepeatNone`

**How it showed.** Reading all 400 text columns of a file that pyarrow wrote ended a worker of 1 GB in 3 of 5 tries.

**Cause.** A split reserves at most 16 MB, but the reader holds a page and a dictionary of about 1 MB each for every column.

**Before the fix** the first test found `OutOfMemoryError` in the worker's log. The second was written with the fix.

**Fix.** A Parquet reader reports what it really holds, and its scan reserves that. Past 16 MB and past what is free, one scan of a node at a time may
overdraw the pool, under the checkpoints that guard the heap. Any other closes its reader, and reads the same rows again when there is room.

That was not enough: in a run of the whole suite under load, the second test got 53200, since one reader held its full share while another overdrew. So a reader of
over an eighth of the pool now waits up to 10 s to be the one that may overdraw, and one that meets a full heap starts again, twice at most.

An estimate from the footer was dropped: it cannot see the size of pages, and would refuse files that fit.

**Cost.** A node of 1 GB mostly runs one reader of over 32 MB at a time. Columns whose buffers pass about two thirds of the heap fail with 53200: the 400 of the test do.
