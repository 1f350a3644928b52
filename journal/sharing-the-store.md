# Sharing the store

## The problem
Cores and quotas had fair shares, and requests to the store had none. [With 80 workers](night-on-many-machines.md), one user's 300 scans filled MinIO's cores.
A write took 7 s, nobody could log in, and the nightly job could not start.

## The decision
Each node limits what its large statements have in flight, by the store's delay, as LEDBAT does for a network link. Requests take turns in the fair queue that cores and quotas use.
A fixed limit was not tried: what keeps a distant store busy from one node floods a small one from 80.

- The limit can fall below one. A slot then rests after each request.
- The nodes together always keep eight requests in flight, so nothing stops on a store that is merely slow.
- Jobs have one more slot on each node, since a share of almost nothing would not feed their calls.
- A driver that waits for its turn keeps its thread, and the pool starts another at once. Columns are read lazily, deep inside operators, so the wait cannot be a future.

## What the simulation showed
`StoreGateTest` runs 80 nodes with 300 scans each, against a store of 64 cores that needs 30 ms for a request. These figures are simulated.

| Rule | Slowest small read | Requests/s of a job's one reader |
|---|---|---|
| Start at 16 on each node, and learn the best delay from the scans alone | over 800 ms | not noted |
| Start low, and learn it from the readiness probe too | 253 ms | 6.5 |
| Also let low limits rise faster than high ones, and allow 30 ms of slack instead of 40 | 128 ms | 13.6 |

With the last rule the scans still get 93% of the store's capacity. A lone scan keeps over 95% of its speed, near or 30 ms away.

Nodes do not get equal parts, probably since each has its own idea of the best delay. One stayed near its floor, where a second user's reader got 0.8 requests/s.
A second user's scan that runs on all nodes gets over a quarter of the store.

## Requests that remain
These come from reading the code, and were not counted on a cluster. [Files' homes](one-home-for-each-byte.md) have since removed the first two.

- A scan under a `LIMIT` starts on a random worker, so each of 80 caches must fetch the same data. Starting on one of a few homes of the first file should cut that.
- A sample makes one request for each page. Fetching a whole 2 MB part when three of its pages are wanted at once gained nothing on a sample of 30 rows: 23 requests either way.
- Index builds, `VACUUM`, a job's deferred writes and other buckets do not pass the gate.
