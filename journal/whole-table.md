# Classifying the whole table

The goal was 2 billion rows in an hour on 80 workers, with the analysts' p99 at 3 s. There was time for 500 million rows, and it missed both: 1.53 billion an hour, and 7.6 s.
[Benchmarks](../docs/internals/benchmarks.md#the-whole-table) has the run. A rehearsal on one machine had given 49 rows a request, which at the quota left by the analysts is 2.4 billion an hour. I had expected the workers' CPU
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
- **`DROP MODEL` took 27 s** to erase about 60 million answers.
