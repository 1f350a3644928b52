# Z2030. Beside 300 scans of a busy store, logins time out and commits take 22 s
Status: fixed
Found by: [a working night](../../night-on-many-machines.md) on 64 machines
Test: `ManyBucketsTest.lookUpsAtABusyBucketAreBoundedToo`, `ManyBucketsTest.aCrowdOfScansTakesTurnsAtABusyBucket`, `StoreGateTest.requestsWithoutAStatementAreBoundedToo`

Commits came every 2 to 22 s, logins timed out, and no batch was created.

It was tried on one loaded machine, with 8 workers, 300 scans, and a MinIO behind a relay that serves 100 requests a second in order.

| Scans of | Most open requests seen | Longest commit | Longest login |
|---|---|---|---|
| nothing | 4 | 4.7 s | 0.3 s |
| a table | 14 | 12 s | 0.8 s |
| 16 Parquet files | 1,800 | 33 s; unfinished in a second run | 17 s |
| the same, after the change below | 330 | 36 s | 5 s |

The third row joins two runs, and the others are one each. Reads of files and lakes passed no gate, though their servers may be the store's. Each bucket now has its own `StoreGate`, and a gate lets 64 requests without a statement through at once. The cost to a lone scan was not measured, the new test of that gate was not seen to fail first, and no tester has tried it.

That left look-ups and listings, which were 342 of the 418 open requests in a new run on a quieter machine. They now pass the bucket's gate too. One run of 70 s each:

| Scans of | Most open requests | Longest commit | Longest login |
|---|---|---|---|
| nothing | 5 | 0.4 s | 0.2 s |
| a table, before and after | 39 and 115 | 4.7 and 5.3 s | 1.5 and 0.8 s |
| 16 Parquet files, before | 418 | 24 s | 6.9 s |
| the same, after | 100 | 11 s | 4.2 s |

The queue at the store no longer grows with the number of scans. A commit still takes its dozen turns in it.

**Cost.** Look-ups take turns, so 300 scans advance together: none had ended after 70 s, where 57 had before. A bucket's gate keeps at least 8 requests open on each node, where the store's keeps 8 in all. The night on 64 machines was not repeated.
