# Z2506. 400,000 equality deletes cannot be read
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `SmallHeapTest.itFits`

Each open split built its own set of all the keys, as objects, and the query failed with 53200. Splits with the same delete files now share one set of 128-bit hashes, at 21 bytes a key. Each row of such a file costs a SHA-256. No tester has tried the fix.
