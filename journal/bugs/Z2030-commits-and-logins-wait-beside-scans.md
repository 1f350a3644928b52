# Z2030. Beside 300 scans of a busy store, logins time out and commits take 22 s
Status: open
Found by: [a working night](../night-on-many-machines.md) on 64 machines
Test: `ManyBucketsTest.lookUpsAtABusyBucketAreBoundedToo`; the fixed parts: `ManyBucketsTest.aCrowdOfScansTakesTurnsAtABusyBucket`, `StoreGateTest.requestsWithoutAStatementAreBoundedToo`

Commits came every 2 to 22 s, logins timed out, and no batch was created.

It was tried on one loaded machine, with 8 workers, 300 scans, and a MinIO behind a relay that serves 100 requests a second in order.

| Scans of | Most open requests seen | Longest commit | Longest login |
|---|---|---|---|
| nothing | 4 | 4.7 s | 0.3 s |
| a table | 14 | 12 s | 0.8 s |
| 16 Parquet files | 1,800 | 33 s; unfinished in a second run | 17 s |
| the same, after the change below | 330 | 36 s | 5 s |

The third row joins two runs, and the others are one each. Reads of files and lakes passed no gate, though their servers may be the store's. Each bucket now has its own `StoreGate`, and a gate lets 64 requests without a statement through at once. The cost to a lone scan was not measured, the new test of that gate was not seen to fail first, and no tester has tried it.

**Open.** Commits are no faster. Look-ups and listings still pass without limit, which the test shows. A bucket's gate keeps 8 requests open on each node, where the store's keeps 8 in all. The scans of a table, as on that night, were not traced further.
