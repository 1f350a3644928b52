# C24. Uploaded answers count as waiting for the store
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `SmallDiskTest.answersThatTheStoreHasDoNotCountAsWaitingForIt`

**How it showed.** With `--answer-disk 16m`, all buying stopped at the tenth model that had 900 kB of answers.

**Cause.** Each shelf's open spool file is counted whole until it is full, though the store has its answers.

**Fix.** After an upload, if the spool files take over a quarter of the disk, all are completed, and the next upload releases them. The test's statement had met its timeout.

Counting only the bytes that are not uploaded would have let files that cannot be evicted pass `--answer-disk`.
