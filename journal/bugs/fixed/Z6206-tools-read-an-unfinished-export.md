# Z6206. Other tools read an export that is still being written
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `DirectoryStoreTest.otherToolsPassOverAnExportUntilItIsFinished`

While a job replaced a file of 400,000 rows, `pyarrow.dataset` counted up to 800,000 in its folder.

**Cause.** The temporary file was `digest.csv.unfinished-…`, which only our own listings skip.

**Fix.** An export's temporary name starts with a dot. It also ends in `.tmp`, which tells it from one that an earlier release parked for a file whose own name has a dot. Those can still be finished. It cost nothing.
