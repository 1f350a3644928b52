# Z2518. After a lost worker, a LIMIT over PostgreSQL pays for other rows
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `PostgresSnapshotTest.aRepeatedScanStartsAtTheSameRow`

`LIMIT 5000` made 8,789 calls. PostgreSQL starts a scan of a large table where the last one stopped, so the replay got the next rows. Our sessions now turn `synchronize_seqscans` off, and so do not share other scans' reads of the disk. The test checks that setting. The tester's case then made 5,011 calls. Its control made 5,057 about 5,000 rows, which is over the bound of 5,032 for another reason. No tester has tried the fix.
