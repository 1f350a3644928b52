# Eighty workers: a small query must cost a small part of the cluster

## The problem

On one machine with eight workers the job and the analysts both met their targets. The user has 80 workers and 2 billion
rows, so we ran that early, on separate machines over a four-node MinIO, before tuning anything else.

## What broke, in order

**1. No coordinator started** (8 workers, 100 million rows). MinIO closes a connection after a 412 without saying so.
The start-up racing check leaves 24 such connections in the pool, and the next read spent its six attempts on them. The
tests on a single MinIO process had passed. A conditional PUT now closes its own connection (435a3cc).

**2. The job's end was ragged.** Its last seconds had 13,325, 10,512, 12,881, 10,890, 1,922, 180, 1,224 and 10,614
requests. See [the call operator](call-operator.md).

**3. Analysts waited half a minute on an idle cluster** (80 machines, 2 billion rows, b9e659c). We had expected the
quota or the keeper to be the first limit. The job alone held 99% of the quota, and neither was a problem. It was
`LIMIT 100`:

| | Before (b9e659c) | After (dea36b6) |
|---|---|---|
| Analysts alone, p50 / p99 | 9.2 s / 31.6 s | 1.3 s / 2.0 s |
| Beside the job, p50 / p99 | 22.5 s / 28.0 s, over one minute | 1.3 s / 2.0 s |
| Quota use with both | about half | 99.0% |
| `EXPLAIN` of such a query | 110 ms | 30 ms |

- Each query started a task on all 80 workers, and each task opened a split, to return 100 rows. The job's scans starved
  behind them. A scan under a LIMIT now starts as one task, and widens only when splits were read in vain (596141a).
- 55% of the coordinator's CPU samples were in parsing Iceberg manifests, twice a query. They are now parsed once for
  each snapshot.
- The first run sent all analysts to one coordinator, and the second spread them over three. The second also had two
  workers on each of 40 machines. So the table does not isolate the two fixes.

Two statements were replayed in that run for a "lost" worker. We took it for false suspicion by a starved keeper. It was
a race: a busy coordinator answered a query about a lease before it had recorded the grant (0cdc61a).

**4. Losing an owner held analysts for 21 s** (dea36b6, 11 million answers stored). The quota only dipped to 91%, for
9 s. But a query of 100 rows nearly always has a key in a lost owner's shards, and its new owner made the ask wait for
the reload. A small statement now waits 250 ms and then pays (7fd5fcb). With 31 million answers stored, the worst query
begun in the ten seconds around a kill took 3.3 s.

**5. Raising the quota to 150,000/s collapsed the rate** (5263b13, 31 million answers stored). It began at 56,000/s, fell by
about an eighth each second to 2,400/s, and had not recovered after 35 s. The raise makes 49 more workers owners. Each held a
job's asks until it had loaded its shards, so the job's windows filled with held asks and the old owners starved too.

| Option | Verdict |
|---|---|
| Fewer owners at high quotas | Avoids this one raise, but not a smaller one, nor added workers |
| The keeper deals shards only to a worker that has loaded them | The keeper would have to know about models, and workers would load answers that nobody asks for |
| Askers route around an owner that is loading | The old owners hold only 38% of the permits, so the rate stays near 56,000/s until the load ends |
| **The new owner borrows from the last one's disk while it loads** | It uses its own permits at once, and the store is off the path |

Only the last was built, together with segment names that list their shards, so that a load opens only the files that it
needs. The same raise on 80 machines (666e1d2) then gave 52,000 in its first second and 133,000 in the next, and averaged
139,800. That job also asked again for all 40 million earlier answers, and bought none. The two changes were not measured apart,
and that run had a machine for each worker where the failed one had two workers a machine. What holds it at 93% was not looked into.

## Still open

- **Narrow scans of the whole table are slow.** `count(*) WHERE status = 'open'` takes 16 to 20 s. The four MinIO nodes are
  then about 75% busy and the workers 6%, so more workers would not help. Fewer, larger reads or a cache on the workers might.
- **Losing a job's coordinator replays the job.** Twelve minutes in, with an owner lost too, that cost about 3.5 s of quota.
  Replaying all 40 million rows from stored answers took 33 s, which bounds the cost at the job's end.
- **A dead owner has nothing to lend.** With a month of answers stored, its replacement must load gigabytes. It can borrow the
  shards that it takes from living owners, but a job waits for the dead one's. That was not measured beyond one night's answers.
