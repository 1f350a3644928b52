# H16. A job fills a worker's disk
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `SmallDiskTest.aJobReadsNoFurtherAheadThanTheDiskAllows`, `SmallDiskTest.rowsThatWaitForAStalledGatewayDoNotFillTheDisk`

**How it showed.** With a worker's directory on 200 MB, a job over wide rows met "No space left on device" three times, and failed.

**Cause.** A piece reads up to 512 MB ahead into a `Spool`, which `SpillSpace` does not count.

**Before the fix** the first test's job failed with "temporary files would pass 39 MB", and the second test's query with "No space left on device".

**Fix.** Rows that wait on disk by choice are counted in a `DiskBuffer`, and all of a node's may take a quarter of the free space. Past that nothing fails: a
piece reads no further ahead, and writes or uploads what it has, and a call operator starts no more rows. A piece's output had counted as spill, which is what failed the job.

**Cost.** On a small disk a job writes smaller files, and its calls stop sooner when the store is down.
