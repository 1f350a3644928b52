# Counting the store's requests

[The night on many machines](night-on-many-machines.md) failed because the store was full of requests. We blamed the catalog. A relay before MinIO later showed that guess to be wrong:
scans and stored answers made most of them. No node could have told us, since its one counter had no verb or key, and left out the catalog, the answers and all listings.

## Where to count

| Option | For | Against |
|---|---|---|
| A relay before the store | Independent of the product; sees which ranges repeat | One more hop and process; not there in production |
| A wrapper around `ObjectStore` | Covers directories too | Sees one call where S3 sees many: pages of a listing, parts of an upload and, when the store is overloaded, retries |
| **An interceptor in the S3 client** | Sees each attempt, from every part of a node | A directory is not counted |

We chose the interceptor. A directory has no data cache and no limit on requests, so its counts would say little about S3. The benchmarks got `--minio` in its place.
A footer counts as `data`, since a request does not say where its file ends; the misses of the cache `footers` give their number. The benchmarks read each node's counters every two seconds, so a node that is killed loses little.

## What it shows, before any change

These are the ranges of six runs of [the benchmark](../docs/internals/storage-benchmarks.md#requests-to-the-store) at 55d2524b, on 32 idle cores.

| requests for | 4 workers | 24 workers |
|---|---|---|
| one scan of every text, with cold caches | 210 to 219 | 227 to 239 |
| the same scan again | 31 to 66 | 111 to 184 |
| 30 such scans at once, with cold caches | 1,807 to 1,971 | 2,310 to 2,806 |
| one estimate, once the table has been read | 57 to 67 | 345 to 363 |
| 30 queries with calls and `LIMIT 100` | 1,003 to 1,104 | 1,967 to 2,019 |
| a job of 250,000 rows | 920 to 953 | 1,566 to 1,660 |
| that job again, after a restart | 534 to 603 | 872 to 1,062 |
| an idle second | 22 to 23 | 31 to 38 |
| the whole workload | 6,474 to 6,716 | 18,129 to 18,796 |

They agree with the relay's: the workload makes 2.7 to 2.9 times as many requests on 24 workers as on 4.

- **Estimates are 57% to 60% of all requests on 24 workers,** and three quarters of the growth. Thirty of them made 7,200 to 7,800 reads of data, of 55 kB each, though the table had been read twice, and about 1,000 writes of answers.
- Thirty cold scans make 8.5 to 9.5 times one scan's reads of data on 4 workers, and 11.6 to 15.4 times on 24. So most of that is no matter of workers: on a single worker, four scans at once read 24.6 MB where one read 6.7.
  Equal fetches in flight are not joined.
- An idle cluster with one coordinator makes 22 requests a second on 4 workers. In a smaller run, four fifths of them read the catalog's heads and its next entry.
- A small night with faults (600,000 rows, 6,000 requests/s, 4 workers, 40 analysts; one run on a busy machine) made 201 requests a second, half of them reads of the heads and the log.

The workload has no compaction of answers while owners change, so it does not show the storm of listings. That needs a step of its own, with many stored answers.
