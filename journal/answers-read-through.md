# Answers: a spool, a complete index, and reading through

[Compacted answers](compacted-answers.md) replaced the complete index, and RocksDB with it.

## The problem

The first [answer store](answer-store.md) kept whole answers in RocksDB, and treated the store as a backup to load from. With labels
that held. With vectors of 6 kB it failed three ways, all seen from outside:

- 67,595 of 200,000 vectors were bought again after a clean stop and a wipe. Whatever passed 16 MB between two uploads was dropped.
- With a cap of 10 MB, 1,183 of 6,000 stored answers were found. An evicted answer was never read back.
- One damaged byte in a file's offsets ended the worker, which allocated what they said. Any other bad bit cost the whole file.

## Options for reading through

Only the last was built. The others were settled by arithmetic, for a cold job of 28 million misses.

| option | cost of a miss |
|---|---|
| Look in each segment that has the shard | 1.3 billion reads after one night, 79 billion after a month |
| A Bloom filter for each segment, at 1% | 28 reads a miss after a month |
| **A complete index on the owner's disk** | None. About 60 bytes of disk an answer |

## Shape

- **Values left RocksDB.** Evicting there meant scanning and compacting 16 GB. They now lie in files of 8 MB that are deleted whole,
  oldest first. RocksDB has only each fingerprint's place.
- **The spool is the cache.** A paid answer is appended once. Its file is pinned until the store has all of it, and is then evictable like
  any other. The uploader reads that file, so there is no queue on the heap to overflow, and a merge reads nothing from the store.
- **The index points to a series, not a file.** Small segments are merged every 20 s, which would have rewritten every pointer, on nodes that do
  not know of the merge. A series is what one spool file becomes, and its parts and their merger share its number. The old names already had a random
  number in that place, so each old file is a series of one.
- **Loading does not read before it writes.** A place is encoded so that the newer sorts higher, and RocksDB's `max` merge keeps the right one.
  Through the write buffer, 3.5 million fingerprints still took 12 to 15 s, against a goal of 15 s for recovering from a wipe. Sorted in batches and handed over as finished files, they take 4 s.
- **No rule for how much to read on a hit.** One entry is right for a stray hit and the whole file for a replay. A read takes the shards that are waiting,
  bridges gaps under 256 kB, and keeps all that it passes. Look-ups that queue behind a read make the next one larger, so a replay soon reads whole files.
- **Damage.** Every record has a length and a checksum, and a scan finds the next sound one. A reader that meets anything odd scans the whole file.
  In 1,000 single flipped bits, over both versions, each cost exactly the answer that it hit, or nothing.

## Erasing

A worker could delete every shelf that the catalog does not name. That infers a deletion from an absence, and a model in an open transaction or a
materialized view's own shelf would have lost paid answers to it. An empty marker in the store says so outright. Workers look for it when they start, when the
members change and after they upload, so an idle cluster reads nothing. A crash between the commit and the marker leaves the answers until they expire.

Dropping a running job's later answers would have made it pay for its own repeats. They stay on the disk, and never reach the store.

## Result

500,000 vectors of 1,536 numbers (3 GB), 8 workers with 128 MB each, a directory store, one run on an overloaded machine. A later run of 5 million,
which [the benchmarks](earlier-benchmarks.md#other-shapes) give, bought nothing again either.

| run | seconds | bought |
|---|---|---|
| first | 50.1 | 500,000 |
| second | 5.9 | 0 |
| after a clean stop and a wipe | 11.0 | 0 |

At 50 requests/s the old rule gave one owner everything. All eight workers filled their disks here.

Small answers cost the same CPU as before, except after a wipe, when each is indexed first and restored later. 841,000 answers on two workers, one run each, side by side on an overloaded machine, before the index was loaded in batches:

| CPU, s | cold job | second run | after a wipe, on new JVMs |
|---|---|---|---|
| whole answers in RocksDB | 70.8 | 10.4 | 36.7 |
| index and files | 69.3 | 10.6 | 46.7 |

## What stayed

I expected to delete the loans between owners, since an index is a sixth of the size of labels and a 400th of vectors. But a load is bound by requests, two for
each file, and not by bytes, and those did not fall. That is reasoning, not a measurement. The flat table of recent answers stayed for its measured fifth of a replay's CPU.
