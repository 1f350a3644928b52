# Short queues, and fewer copies

## The problem
The aims were still 13 µs of CPU for a row of the whole-table job, 15 for a call, 3 for a stored answer and 100 s for the reference job. **All four are still missed.**
[Earlier profiles](what-is-left-of-a-call.md) were flat, and blamed the collector's 10% on each call's objects.

A histogram of one worker's heap showed another cause. It had 70,000 to 185,000 waiting rows, and about 1,200 open requests, which carry under 20,000. **The rest only queued.**

A call operator keeps a second of its own asks at the owners, and a new one starts with half a second of its share of the quota. Where the quota is far more than the cores can use, that is more than a piece's rows.
So each piece asked for all its rows at once, which let the next piece start, and only memory stopped them. An [earlier try](rounds-of-frames.md#options) at a shorter queue changed the steady rule, which these operators never reached.

## What changed
Seconds of the workers' CPU in `bench job --rows 6000000 --agreement 0.98 --pack-rows 16 --submit --quota 60000 --workers 2 --worker-memory 4g`, by async-profiler, one run each.
The eight cores were shared, and the host was busy. The proxy's features did not change, so they show how the machine did.

| | ca3bc56e4 | The smaller changes | And the first asks bounded | The change |
|---|--:|--:|--:|---|
| The proxy's features and scores | 15.9 | 12.7 | 14.8 | None |
| Garbage collection | 23.1 | 20.0 | **4.8** | A new operator starts with at most 4,096 asks, or 256 requests' worth |
| The indexes of outcomes and of answers | 8.8 | 4.4 | 4.7 | `EntryTable`: entries lie side by side, and slots of 8 bytes lead to them. Each slot had been a whole entry of 32 or 48 |
| Reading ahead | 7.8 | 4.1 | 4.8 | A column of texts goes to the disk from its own array, and comes back into its new one |
| Filling the answers' columns | 1.9 | 0.7 | 0.8 | Rows with one label share one object, and one entry of a dictionary |
| Counting words, to notice a cut input | 1.5 | 0.3 | 0.4 | Short texts are counted only if a reply counts few tokens |
| **All** | 199 | 162 | 155 | |

The second run also had cards of 128 bytes (below). Two changes came later. Short texts no longer count toward the memory past which long ones go to disk, each with a write and a read of its own. That took those from 1.5 s to about 0.6, and a task may hold 4 MB more, within its reservation.
And an instruction is searched for a thought's tags once, where it had been for each request.

## All together
The whole cluster's CPU, on the same shared cores. The host took up to half of their time, so the seconds on the clock say little.

| | ca3bc56e4 | After |
|---|---|---|
| 6 million rows, profiled: µs a row | 41, 41 | 33 |
| Its seconds | 48, 50 | 44 |
| 4 million rows: µs a row | 41, 55 | 36, 36, 51 |
| Its seconds | 37, 57 | 37, 32, 95 |
| `bench calls --workers 2`, profiled: a call, a stored answer and an embedding, µs | 48, 10, 312 | 49, 9, 269 |

The runs of 55 and 51 were in turn, under the heaviest load. One more run of 6 million took 248 s and 68 µs a row, beside tests and while the host took half. The two runs of `bench calls` had 500,000 and 1,000,000 rows, and show **no gain for a call.**
Packs stayed as full. With texts of 4,000 bytes, of which 60% repeat, every row of 300,000 was right, but the old code was not timed on those.
The reference job was not run again: its operators start with fewer asks than the new bound, as do those under any low quota.

## What is left
The third run above:

| | Share of the workers' CPU |
|---|--:|
| The loop, of which rendering is a twelfth | 24% |
| The compilers. C2 compiled at least 1,500 methods, and none took 2% of its time | 22% |
| The proxy's features and scores | 10% |
| The rest of the call operator; SHA-256 | 9%; 3% |
| The answer store, with its uploads and merges | 9% |
| The scan and the sample; reading ahead | 6%; 3% |
| Garbage collection | 3% |

So a warm row would cost about 20 µs there, and nothing in it is large.
An unpacked call has 61% in the loop, where no line has over 1.2%. A stored answer has 28% in the loop, 17% in the call operator, 11% each in SHA-256 and the scan, and 10% in reading ahead.
In the reference job, the compilers are 45%.

## The serial phases
One trace of 4 million rows, on new JVMs:

| Until second | |
|--:|---|
| 0.6 | Counting the rows |
| 2.1 | Drawing the sample |
| 3.7 | The first request. The workers use their calls' links, stores and gateway for the first time |
| 7.2 | The trial of packing, and the sample's answers |
| 9.1 | Training, beside the last stragglers, which end at 8.9 |
| 9.5 | Calibrating and storing |

The commit came 0.8 s after the last call. Training and the stragglers already overlap, so a faster one of either gains 0.2 s at most. The rest is round trips and cold code. **None of it was changed.**

## The sample of a large table
On 80 workers at ca3bc56e4, a job on 500 million rows made **no call for 135 s.** The table had 3,781 files and 26 GB. The cluster was 12% busy, and the store 40%.

We first blamed the limit on a sample's workers, but that allows 50 there. The likelier cause is the number of requests. About 150,000 rows are drawn, nearly each from a page of its own, and each page was one request.
That is 1,100 a second, near what that store has served before. A core of MinIO serves [230 small ranges a second, or 150 of 2 MB](../docs/operate/storage.md).

So a read that needs four or more requests for one part of 2 MB now fetches the part, up to eight parts at a time. That table has about twelve drawn pages in a part, so it would take about 13,000 requests.
Its homes also keep those parts for the main pass. On 2 billion rows a part has three drawn pages, and about half of the requests would remain.

**This is arithmetic.** `CachedScanTest` counts the requests of one read, but the job was not run again, and its requests were not counted.

## Options
| option | verdict |
|---|---|
| The proxy's features in passes: fold eight bytes at a time, hash, then drop repeats by bits or by stamps | 3.9 to 4.6 µs for a ticket, against 3.3 as it is. Dropping repeats is half of that, and a proxy that kept them would be another kind |
| Rendering on other threads | Not built. It is a twelfth of the loop, and its largest parts are the first touch of each text. Replies and packs' checks already leave a loop that is busy |
| Keeping what is read ahead in memory | Not built. It would save 3%, and take 100 MB from other statements' calls |
| `-XX:GCCardSizeInBytes=128` | Collection went from 23.1 s to 18.2 with the long queues. Little is left for it to gain, and its tables take four times the memory |
| `-XX:Tier4BackEdgeThreshold=2000000`, so that loops over pages are not compiled twice | The compilers took no less, in one run on an overloaded host |

## Narrow scans
`CodesDecoder` reads a column of few texts as [the other flat columns](decoding-wanted-rows.md) are read: only the wanted rows, and eight codes at a time. Trino's decoder had been 24% of `filter` and 29% of `group`.
Grouping by codes also does less for each row.

One run each, of 10 million tickets after 40 warm-ups, on overloaded cores. **The target of 0.8 is still missed,** and no gain on the clock was shown.

| Times DuckDB | `filter` | `group` | `months` |
|---|---|---|---|
| CPU, before and after | 1.13, 1.07 | 0.98, 0.89 | 1.05, 0.92 |
| Time, before and after | 1.29, 1.37 | 1.06, 1.18 | 0.94, 1.04 |

The wait that was not traced before is mostly the coordinator's, probably since much of its code is still interpreted after 40 queries. Medians of `group` on busy cores, in ms:

| Parsing, binding, planning and listing splits | Admitting tasks | To the first split | Scanning | The last rows, and the reply |
|--:|--:|--:|--:|--:|
| 17 | 9 | 3 | 51 | 10 |

After 100 warm-ups the old code took 1.04, 0.93 and 1.19 times DuckDB's time for `filter`, `group` and `months`, and after 20 it took 1.60, 1.36 and 1.27.
Half of `months` is zstd. `customers` spends a fifth on an exchange whose two ends are on one worker, and a third in its hash table.
