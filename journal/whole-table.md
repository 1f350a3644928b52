# Classifying the whole table

The goal was 2 billion rows in an hour on 80 workers, with the analysts' p99 at 3 s. There was time for 500 million rows, and it missed both: 1.53 billion an hour, and 7.6 s.
[Benchmarks](earlier-benchmarks.md#the-whole-table) has the run. A rehearsal on one machine had given 49 rows a request, which at the quota left by the analysts is 2.4 billion an hour. I had expected the workers' CPU
to be the next limit. They were about half idle. The trouble was the sample.

## The sample reads every text

A uniform sample of 140,000 rows touches most row groups, so it reads the whole 27 GB. One run each:

| The sample is read by | Seconds to the first call | Analysts meanwhile | Main pass, rows a second |
|---|---|---|---|
| All 80 workers | about 50 | No call at all for 43 s, and waits of up to 87 s. `SUBMIT JOB` itself timed out on the store | about 740,000, with no analysts; stopped at 217 million rows |
| **Eight workers** | about 225 | Median 1.5 s, but a p99 of 5 to 17 s in each half minute | 450,000 to 700,000, beside analysts |

I kept the limit, since one statement must not stop the others, but it is a poor trade: it costs a fifth of the run, and the tail remains. In the first run even TCP connections to the coordinators timed
out. They shared their machines with MinIO, so part of this is the rig, and I did not separate the two. On a store that scales, the limit only loses time.

Not built, and probably better: draw the training rows from a few row groups, since only calibration and audit need to be uniform. Those 40,000 rows would still touch most row groups of this table, though, so they also need reads of single pages.

## Still open

- **The main pass used 81% of the quota,** where the first run held about 95%. The gateway's and the workers' machines had idle cores. The cause was not found.
- **Near the end, a second coordinator took the job from a live one.** The analysts' waits had risen to 13 to 27 s in the minute before. The cause was not found.
- **About 100 million rows were then in no recorded piece,** and were done again from stored answers in about a minute. At the planned kill it was about 35 million.
- **`DROP MODEL` took 27 s** to erase about 60 million answers. [Compaction](compacted-answers.md#erasure) has since left far fewer files, but that run was not repeated.

## Why half of the cores were idle

At 60,000 requests a second, 40 million rows took as long as at 15,000. I read each thread's CPU time in a quarter of that rig: 5 million rows on two workers and eight cores, with a quarter of the quota used.

| In one worker, at 85,000 rows a second | Cores |
|---|--:|
| The one thread that makes calls | 0.75 to 0.84, and it also stands still for the collector |
| Drivers, of which the one call driver is about four fifths | 0.72 |
| Garbage collection | 0.5 |
| Stored answers, with RocksDB's flushes | 0.45 |

So two single threads bound a worker, whatever its cores: first the calls thread, and then the call driver. The fake gateway took another 1.5 of the eight cores.
Of the 41 s, 3.8 passed before the first call and 6 more in learning.

| Change | By itself |
|---|---|
| A call with a proxy gets a driver for every two cores | 2 million easy rows on one worker: 30.9 s with one driver and 26.8 s with four, at the same CPU. That is one run each on a busy machine, so it shows little more than that it does no harm |
| A piece reports at once that it has started all its rows. Pieces of 100,000 rows last under a second here, and a report took up to 0.4 s | Not measured apart |
| Features fold bytes through a table, and count in a local variable | For 500 bytes of real text, the best of 41 rounds: 4.2 to 3.4 microseconds. A loop with no branch took 3.3, but had a larger share of the profile on made-up tickets, and was removed |
| The coordinator makes features and scores on all cores | Not measured apart |

Two ideas were measured and not built:

- **Reading ahead compressed text.** Copying, spooling and reading back 500 bytes took 0.4 to 0.7 microseconds, of the 40 that a row cost in that rig. Pieces are sized and reported by decoded rows, so all that would have to change for under 2%.
- **Training on runs of neighbouring rows.** A sample now reads only its rows' pages, and runs of 8 would need about a third as many. But on the banking and support files together, with 8,000 training rows and four seeds,
  the proxy left 51.1% of the rows to the model with single rows, 52.9% with runs of 8 and 58.0% with runs of 32. On 2 billion rows, one point is 20 million rows, and the saving would be about 3 GB of reading.

## Less work on the calls thread

In the same quarter rig, the scheduler's statistics show the calls thread running or waiting for a core 85% of the main pass, and the collector's pauses take most of the rest. I had suspected the dealing of pieces, but this thread is the bound.

Samples of 5 ms in both workers, one run each, on an overloaded machine. Making features, which did not change, had 1,861 and 1,876.

| Change | Before | After |
|---|--:|--:|
| A pack's texts are escaped for both levels of JSON in one step | 615 | 278 |
| A home finds a shard's load without boxed keys | 207 | 32 |
| A spooled text and its checksum take one system call | 179 | 157 |
| **The whole calls thread** | 7,922 | 7,624 |
| The answer store's thread prefetches a page's slots before it looks up or records | 1,604 | 1,174 |

In turn with the old code, the job took 161 and 168 s of CPU against 193 and 181, and lasted 45 and 52 s against 61 and 48. The profile explains only about 3%, so the rest may be the machine.

Three more were built and removed. The profile above still had the last.

| Tried | Result |
|---|---|
| Splitting a pack's texts into words with no branch | A seventh off the check of packs, or 1% of the thread, for 90 lines |
| Prefetching the outcomes' slots for a pack's replies | Slower: 450 samples where about 320 were expected. Each key is several dependent reads away |
| A lane's open calls in blocks of 16 ids | 209 to 171 samples, and no less collection |

What is left is thin: no step has over 8% of the thread. An open call is about 30 objects, which are out of the cache when its reply comes. Each young collection copies about 75 MB, in a pause of 50 to 90 ms.
The target of 36 s needs several calls threads in a worker, and arrays in place of those objects.

## What is serial, and what grows

Two billion rows make 20,000 pieces. Reading the coordinator's code for that size showed four things. None of the changes has been timed at that size.

| Found | Change |
|---|---|
| Every 15th record of pieces wrote all earlier pieces again | Only the newest segments are merged. In `ReuseTest`, 3,000 records write under 12 times the log's size |
| Each look at the progress added up all finished pieces, under the lock that deals splits | The sum is kept as pieces finish |
| Eight workers read the sample, whatever the table's size | One for each 10 million rows. The [store's gate](sharing-the-store.md) now does what that limit was for |
| The job wrote its whole result again, since 100,000 short rows make a tiny file | Such files are left to the automatic merges. In single runs of 6 and 5 million rows on a busy machine, the commit came 4.4 s after the last call, and then 0.8 s |

**The sample and the learning still come before the pass.** This is the second of those runs, on new JVMs whose eight cores also ran tests. So only the proportions mean anything.

| Step | Seconds |
|---|--:|
| Counting the rows | 1.8 |
| Drawing the sample | 5.4 |
| Until the first request | 5.0 |
| Asking, of which about 2 s are the trial of packing | 7.4 |
| The last 23 requests, beside the training | 2.3 |
| The rest of the training, calibrating and storing | 1.8 |

Compilers had 42% of a worker's samples meanwhile. The steps do not grow with the table, apart from the scans, so they matter to 40 million rows and not to 2 billion.

On 32 cores, 4 million rows ran in turn with the old code. The host was busy, so the first run of each was stopped at 75 s, loading included. The later commit also has a new call path.

| Seconds | 89e2057c | 931cfa32 |
|---|---|---|
| Until the first request | 5.0, 4.7 | 3.9, 2.9 |
| From then until the pass, about | 6, 5 | 5, 6 |
| From the last request to the commit | 1.2, 1.2 | 0.9, 0.9 |
| In all | 29.4, 26.6 | **31.6, 39.8** |
| CPU | 306, 293 | 282, 339 |

So the whole job was slower. Both later runs ended with 7 s of under 600 requests a second, where the earlier ones had 3. One run of each on a million rows showed 4 and 3, and the cause was not found. 40 million rows were not run.

| Way to overlap them | Why it was not built |
|---|---|
| Start the pass while learning | Every row that it reached would be paid for. Reading ahead alone gains one piece a worker |
| Calibrate without the stragglers | Slow answers may be the hard ones, so the test would no longer be exact |
| Ask about a pilot while the sample is drawn | It would hide the trial and some compiling. But a statement runs one plan at a time, and its cancel and progress rely on that |

**The proxy** was 9% of the workers' samples in the main pass, and spooling about 3%. Its time is in three even parts: hashing, dropping repeated slots, and the weights' cache misses.
For 500 bytes of prose and random weights, these are microseconds in the best of 101 alternating rounds:

| | Features | With the scores |
|---|--:|--:|
| As it is | 3.8 | 6.5 |
| Hashing with no branch, then dropping repeats in a pass of its own | 3.2 | 5.4 |
| The same, masking repeats while scoring | | 5.6 |

That is under 2% of the job, and would change the order of a text's slots, so it was left out. A real gain needs fewer features, and so a new kind of proxy.
