# Making scans and joins cheaper

At 26a98fa, TPC-H took 2.3 times DuckDB's time on 8 cores and 3.2 on 32. It now takes 1.7 and 2.2. The ticket scans hardly moved, from 1.8
and 3.4 to 1.7 and 3.2. The changes below were timed together on an idle machine. Figures for single ones are CPU time on a busy machine, one run each.

## What helped

**Dynamic filters.** A join to three ids read the whole table. Running the small side first in the planner would have run it twice, or needed
a rule for volatile and paid inputs. So the join gives its own hash table to the scan in its task, which waits for it anyway. The keys become an
ordinary scan filter, so pruning needed nothing new, and the first task sends them to the coordinator, which drops splits. The same table
tests rows before their other columns are decoded. A filter that passes over half of a page rests for 15.

**Keys sent ahead.** A join that puts out its held rows cannot broadcast them, so queries 4, 21 and 22 shuffled a whole large table. Now a semi
join on the broadcast keys comes first. Query 4 sends 292,000 rows instead of 7.6 million. That alone saved no CPU: 840 ms before and after.
Its profile then showed wake-ups, since each page of 200 surviving rows was a message with a reply.

**Gathering small pages** before a broadcast or a single reader took it from 740 to 550 ms.

**No Vector API in Parquet's bit unpacking.** It is very slow until it is compiled, and each bit width is compiled apart. A fresh worker's first five
runs of the `filter` query went from 2,270 to 1,270 ms of CPU each, and warm ones were no slower.

## What did not

| tried or weighed | result |
|---|---|
| The JVM's default inlining limits | Worse even after four rounds of TPC-H: 26.1 s of CPU against 21.5, on a busier machine |
| Selecting rows without Trino's count of dictionary entries | 4% of one profile, and no gain that showed through the noise. Kept |
| Passing pages by reference within a worker | Not built. It might save a tenth on one worker, and an eightieth of that on 80 |
| Delta encoding for integers | Not built. zstd is a third of a scan's CPU, mostly on plain integers, but some vectorized readers of Iceberg have lacked that encoding |

## The ticket scans are mostly compilation

After 30 runs, `filter`, `group` and `months` on 5 million tickets took 39, 25 and 43 ms, where DuckDB took 39 to 47 in another run. In their first five they took 100 to 280.
Rehearsing them when a node starts would cost every start about 10 s of CPU, and was not built.

## Look-ups by id

Warm, one takes 8.6 ms of CPU, where 1,000 a second on two cores allows 2. The coordinator takes 2.4, spread thin over binding, planning and messages. Of the
worker's 6, over half is zstd: the whole key column of a row group, and one page of each other column. So an index of pages would give at most about 500 a second,
and the target also needs cached plans. Neither was built. From 300 connections the compiler gets so little of the two cores that warming up takes minutes.

## Embeddings

Writing `real[]` value by value through zstd was 44% of an embedding's 270 to 350 microseconds. Plain pages with runs for levels, and one copy fewer, brought
the total to about 220. By thread, in a run of 100,000 after as many to warm up: 43 for the calls loop, 34 for the compiler, 33 for the collector, 26 for
the answer store's uploads, 20 for drivers and 18 for virtual threads, which write the file. Before that copy went, the path allocated 127 kB for each vector of 6 kB: it is copied at the socket,
the parser, the answer store, the link and the spill file, and a `real` takes 8 bytes in a page. Reaching 100 needs fewer of those copies.
