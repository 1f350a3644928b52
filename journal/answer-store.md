# The answer store

This is the first design. [Reading through](answers-read-through.md) replaced how answers are kept on disk and loaded.

## The problem

An answer must be paid for once, through the death of its owner and the loss of every disk, without the store on a
call's path.

## Shape

- **One thread applies puts and look-ups in order.** A flight is created before its look-up and removed after its put is
  queued. With a pool of threads, a look-up could miss an answer whose flight had just ended, and pay again.
- **Segments hold many shards, sorted, with an index.** A file for each shard would be 1,024 writes a second. An owner
  writes one a second for each model, and merges its small ones. A new owner reads only its ranges.
- **What was loaded is noted in the same RocksDB**, which has no write-ahead log. A crash loses notes and answers
  together, so a restarted node reloads exactly what it lost.
- **A model's generation is a folder and a key prefix**, so that `CLEAR MODEL CACHE` really deletes.
- **`model_cache = 'off'`** could have salted the key with the statement, but then its fresh answers would serve no one.
  Each answer records its writer and time instead.

## A warm copy against reloading

Both were built. The warm copy (commit 11d09ce) has each worker follow, from the store, the shards that it would get if
another went. 4 workers, 2.1 million answers, a directory store, one worker killed, then a query over 2,000 stored rows
3 s later. One run each, on an overloaded machine.

| | first query after the kill | next query | calls repeated | disk a worker | workers' CPU to fill |
|---|---|---|---|---|---|
| **reload on demand** | 502 ms | 124 ms | 0 | 59 MB | 134 s |
| warm copy | 76 ms | 76 ms | 0 | 120 MB | 179 s |

A lost owner's shards scatter over all the others, so each loads little: 175,000 answers here, and 46,000 for 40 million
answers over 30 owners. The warm copy pays every night to save half a second after a failure, while the lost owner's
permits are out for 5 s anyway. It was removed.

That measurement misled me. On 80 machines over MinIO, with 11 million answers, killing an owner made analysts' queries
take up to 21 s. Its replacement was a worker that had owned nothing, so it needed a little from every segment of every
owner: over a thousand files, read three at a time, while look-ups waited up to 10 s for each load. A warm copy among the owners would not have helped
such a newcomer. Now a small statement waits 250 ms behind a long load and then pays, 16 reads are open at once, and small
segments merge after 20 s instead of 120. A large statement waits while the load moves, unless it can
[borrow from the last owner](eighty-workers.md).

I expected 40 million answers to outlast a 10 s wait after every disk was wiped, and to be paid for in part. None was,
probably because segments load oldest first and the replay asks in the same order. Peak memory was 1,750 MB of 2 GB.

A bad night leaves a few answers behind. After one of 527,000 calls with two workers and a coordinator killed, a second
run paid for 1,208 (0.2%).

## Two writers of one shard

A test that kills a worker during a write failed once: 1,061 of 6,000 samples were paid for twice, where a second's worth
is at most 500. It passed 26 times in a row alone. It took the test before it, which freezes that worker *during a
statement*, to bring it back: then 2 runs in 10 paid again for 784 and 1,024.

My first guess was a slow copy to the store. My second was that a worker which had once served a shard for a silent owner
took that shard for loaded ever after. That bug was real, and now only an owned shard stays loaded. But with it fixed,
1 run in 20 still paid again for 886. The number gave it away: it was two thirds of the victim's rows, not the third
that it owned. On waking, the victim had found its links closed, taken *both other owners* for lost, and for five
seconds bought all its rows' answers itself. The real owners had loaded their shards long before, and never looked again.

| Option | Verdict |
|---|---|
| Every owner lists the store again after each change of members | 30 listings of a month's files at each change, with look-ups waiting |
| **The buyer sends an answer to the shard's owner** | No store on the path. It also covers stragglers that outlast a deal |
| **An avoided owner is greeted every 500 ms, and used again once it answers** | Ends the split in half a second, not five |

With both, 24 runs paid again for 0 to 125. An owner that misses a forwarded answer finds it by listing in the background,
3, 10 and 60 s after a change.

## Replay speed

3 million rows, 4 workers, the same overloaded machine, in rows a second for each core used:

| change | rows/s a core |
|---|---|
| first version | 49,000 |
| fewer rows waiting at once, and a hot cache that admits a key on its second sighting | 71,000 |
| no compression, and a hash index in each block | 69,000 |

The first version let the asking window grow without end while answers were stored, and a quarter of the CPU went to the
collector copying waiting rows. (The fix measured here weighted the stored answers' wait; the one kept lets only paid
answers grow the window.) I was sure that LZ4 was the cost of a look-up, and it was not. Inserts were another matter:
random keys miss the cache at each level of the default skip list, and a hashed write buffer took the store's thread
from 12.0 s to 8.2 s over 40 s of the job.

That left 72,000 rows a second a core on a quiet machine. A profile gave a quarter each to the drivers, the network
loops and RocksDB, and a tenth to the collector. CPU seconds for a second run over 8 million rows, one run each, on eight cores
of a busy but faster machine:

| change | CPU, s |
|---|---|
| before | 62 |
| at most 2,048 rows wait while no answer is paid for | 59 |
| asks carry only their key after 1,024 free answers in a row; less inlining | 55 |
| **at most 8,192 rows**, which makes messages larger | 47 |
| **a flat table of the latest answers in front of RocksDB** | 37 |

A look-up in RocksDB took 1.4 to 1.8 us in a loop of its own, with every block cached. A clock cache, larger blocks, a
sparser hash index and huge pages changed nothing. The flat table took most of the block cache's memory. A worker of 2 GB
fits about 700,000 labels in it, which is this benchmark's share, so a larger store or a restarted worker gains less. On two
workers, where it holds a quarter of the answers, all the changes together took 73 s to 43 s.
