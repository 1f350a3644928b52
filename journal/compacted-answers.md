# Compacted answers

This replaces the [complete local index](answers-read-through.md) for all but the latest answers. [A manifest](answers-without-listings.md) has since replaced its listings and its choice of who compacts.

## The problem

A new owner indexed every stored answer of its shards in RocksDB before it answered. With 40 million answers on a store 30 ms away, that took 82 to 118 s,
and new texts were then 2 to 8 times slower. A month of nights leaves 1.2 billion.

## Options

Only the chosen ones were built. The others were settled by reasoning.

| question | rejected | chosen |
|---|---|---|
| Files | One set for each shard: thousands of objects even for a small model | Runs sorted by shard, one for each owner at each merge |
| A miss | A Bloom filter at 1%: with eight runs, one new text in twelve would read the store | Tags of 32 bits, which also say where in its page an answer is |
| What exists | A manifest as the truth. A damaged one, or a backup that copied it at the wrong moment, would hide paid answers, and collecting orphans would delete them | The listing. The manifest only reports missing files |
| Who compacts | A lease, or one worker for each model | The owner of a file's first shard, with no lock. Merging is idempotent, and outputs have new names, so a race costs only space |
| Migration | A step that rewrites the store before the cluster starts | Old files are segments, which owners compact like any others |
| Recent answers | RocksDB | A flat hash table that is rebuilt at each start, since compaction keeps it small |

[RocksDB remains](why-rocksdb-stays.md) only to read a worker's old directory once, since the first release did not copy every answer to the store.

## What went wrong

- The first runs at 10 million bought every stored answer again. I blamed the rule that a small statement pays after 4 s without progress, since one read can now be
  hundreds of requests, and made each page count as progress. That stays, but it was not the cause: the benchmark's filler had merged two models' files.
- An index that failed halfway went on giving what it had, which the part that it could not take might have replaced. An existing test caught that. It now empties itself.

## What it costs

- Each answer is written to the store up to four more times in a month.
- An upgraded worker has no index, so until it has loaded the old segments a small statement pays again, as it did after a wipe.
- A restarted worker has no local copies, and reads its hits from the store again. So does an owner after each merge.
- Runs are in the order of keys, not of time. A replay of more vectors than the disks hold takes one request for each vector that does not fit, where segments gave their neighbours too.

## Erasure

`DROP MODEL` and `CLEAR MODEL CACHE` take effect at their commit, and then wait for the files to be deleted. Returning before that was considered and not built. The manual tells someone who must erase a customer
that the answers are gone at `CLEAR MODEL CACHE`, and they would need a second way to learn when. And the wait is now short, since it goes by files and not by answers: in `bench answers --millions 10`,
with one worker and a store 30 ms away, `DROP MODEL` took 1.1 s and left no object. Many workers mean more files, which was not measured.

Later, `DROP MODEL` stopped waiting, since 1.2 billion answers on a busy store have no such bound. The catalog already listed each pending erasure, so the leader now works through that list every second,
and `system.erasures` shows it. `CLEAR MODEL CACHE` still waits, so the recipe for erasing a customer holds.

## Result

[The benchmark](earlier-benchmarks.md#other-shapes) no longer slows between 10 and 40 million answers. It misses the goal of 3 s for 3,000 stored texts after a wipe,
which take about one request each. That was not profiled.

By arithmetic, 1.2 billion answers of 200 bytes give each of 30 owners the 40 million that were measured: 10 GB in under 20 files, 160 MB of index on its disk, and 6 MB of heap.
