# One home for each byte

## The problem

[The counts](counting-requests.md) showed the same table data fetched again and again. Thirty cold scans made 12 to 15 times one scan's reads on 24 workers, and an estimate made about 250 reads of a table that had been read twice.
Each worker had [its own cache](data-cache.md). Equal fetches in flight were not joined, and a worker that took another's split, or ran a `LIMIT` or a sample, fetched for itself. Each also fetched the table's newest metadata, only for its schema.

## Two designs

Both join equal fetches on a node, and send the schema with the task.

- **Splits stay at their homes.** No worker takes another's split, and a `LIMIT` starts at its first file's home. No data passes between workers. It was built just far enough to measure (ad35e8c4, reverted).
- **Homes serve their peers.** Any worker runs any split, and asks the file's home for the bytes. Chosen.

`bench data-cache --workers 8 --rows 9000000 --months 36 --scans 3 --look-ups 150`, with caches that hold the 410 MB table. Three alternating runs of each on 32 idle cores:

| | Splits stay | Homes serve |
|---|---|---|
| 4 first scans at once | 2.2, 2.9, 3.0 s; 234 to 240 GETs | 2.0, 2.1, 2.1 s; 235 to 238 GETs |
| 12 more scans | 4.2, 6.2, 6.3 s; no GET | 4.5, 4.5, 4.7 s; no GET |
| 12 writes that read the table | 5.1, 6.6, 6.8 s; 2,252 to 2,302 GETs | 5.9 s in all three; no GET |
| 600 cold look-ups | 9.3, 10.7, 10.8 s | 10.7, 11.0, 11.8 s |

We had expected staying to leave many repeated reads. It does not: for scans and estimates its counts are as good, and its best run is the quickest of all. It loses in two ways.
A scan lasts as long as its busiest home, and hashing spreads a few dozen files unevenly, so two of its three runs were a third slower. A slow home would hold up every scan. And the pieces of writes and jobs take files in order, so they fetch what another worker has.
Serving costs a look-up about 2 to 9 ms, for its round trips to the home.

## What each change gains

| Change | Before | After | How |
|---|---|---|---|
| Joining on a node, and homes | 12 to 15 times one scan's reads | 1.0 on 4 and on 8 workers; 3.5 on 24 that were starved of cores | `bench store-requests`; before on 24 workers, and 9 on 4 |
| Pages cut from a home's parts | about 250 reads of data for an estimate | none, on 4, 8 or 24 | the same; before on 24 workers. An estimate still makes 37 other requests there, mostly background work |
| The schema in the task | 47,000 GETs of metadata in the cluster | 337 by workers, for their writers | a night on 80 workers, one run each |

The aim for 24 workers was 1.2, and it was not measured on idle cores. With 24 JVMs on 8 overloaded cores, homes were often silent for over a second, and 160 reads went round them.
[Later runs](../docs/internals/storage-benchmarks.md#requests-to-the-store) compare the whole workload on equal terms, but their cores were overloaded too.

Joining alone was not measured. Before it, four scans at once on a single worker read 3.7 times one scan's bytes.

In that night on 80 workers (640 s, 2 billion rows, 300 scans, one worker killed), caches gave 1,205 GB, of which 99 GB passed between workers, and the store gave 8.4 GB in 30,000 requests. 124 reads went round a home.
No read waited at [the gate](sharing-the-store.md), and the scans used 56 cores where they had used 13. The thread for this traffic took 3.3 ms for each MB, both ends and TLS together.

## Decisions within it

- **A fetch is claimed after its turn at the gate.** If it were claimed before, a small query would wait behind a large scan's turn. If those who wait then gave up and asked for themselves, a busy store would get the most duplicates. So one repeats an overdue fetch for all.
- **A home says that it is waiting for the store.** A plain timeout cannot tell a sick home from a busy store, and would turn sharing off when it matters most.
- **The home checks nothing.** It would need each file's footer. Caches hold whole blocks of the file's checksums, so that the reader can check whatever it is given. That widens a chunk of 12 kB to 16 or 32.
- **Whole parts are bought as skis are.** A look-up fetches its page, and the part follows once its pages have cost a quarter as much, or as much in a full cache. Our first rules also took any part under 128 kB, and any of which one page was a quarter. A test showed that a first look-up then fetched 540 kB, so both went.
- **The schema is in the task's message, and not in the plan.** Jobs store their plans, and recognise finished work by them.
- **Coordinators take no part.** They are few, and planning should not wait for a worker.

## Tables of three times the caches

The same runs, with 17 MB for each worker against no cache:

| | No cache | A third of the table |
|---|---|---|
| 600 cold look-ups | 10.1, 10.1, 11.9 s; 384 MB | 10.3, 12.0, 12.7 s; 275 MB |
| 4 first scans | 2.3, 2.3, 2.6 s; 1,553 MB | 2.3, 2.3, 2.5 s; 1,328 MB |
| 12 more scans | 5.2, 5.5, 5.9 s; 4,765 MB | 5.1, 5.3, 5.4 s; 3,399 MB |
| 12 writes | 5.4, 5.7, 6.0 s; 4,810 MB | 6.4, 6.4, 6.7 s; 2,783 MB |
| 600 skewed look-ups | 4.6, 5.0, 5.7 s; 109 MB | 4.5, 5.2, 5.2 s; 38 MB |

The aim was to cost no more than 10%. Scans keep it. By their medians, writes miss it at 12% and cold look-ups at 19%, though the look-ups' ranges overlap. The store here is an idle MinIO on the same machine, so a peer is no nearer than it is.

At first a full home relayed everything, though it kept little. It now declines a range's first miss, which cut the bytes between workers from 3.3 to 2.4 GB in a smaller run of the writes. The rest is relayed because the four writes want the same range within moments.
The notes of first misses were kept by Caffeine, which holds on to some of a long scan's. Those ranges would be written and evicted in every pass, so the notes now go in order of age.

## Tests

`CachePeersTest` runs the production code over real links and disks, and checks every read against the written rows, while homes are given damaged bytes, stall, lose links, disagree and die.
Three planted mistakes each failed it: no check by the reader, no joining, and keeping a fetch that outlasts an erasure.

## What still stands in the way

- A home that is starved of cores looks like a frozen one, so an overloaded cluster asks the store more. Large statements could wait longer than small ones.
- Pieces of writes and jobs ignore homes, so seven eighths of their bytes cross the network on 8 workers. A piece is a run of neighbouring files, which have different homes.
- A vector index's codes are joined on a node, but each worker that wants them fetches its own. A reader does not know their size, which a request to a home needs.
- A restart empties a cache, since its key and index die with the process. A worker that is left out as slow makes its files cold meanwhile.
- A table of few large files has few homes. Readers keep what they get twice, which spreads the load only of what is read again.
