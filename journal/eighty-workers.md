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

## Still open

- **Raising the quota to 150,000/s on that cluster collapsed the rate** (5263b13, 31 million answers stored, one fake
  gateway on 6 cores). It began at 56,000/s, fell by about an eighth each second to 2,400/s, and had not recovered after
  35 s. Nothing was refused. That shape is what a fixed window does when it fills with asks for owners that do not
  answer. The raise makes 49 more workers owners, each of which must reload its shards before it answers a job, so that
  is our guess. We did not confirm it. Eight workers with an empty store reach 142,000/s.
- **Narrow scans of the whole table are slow.** `count(*) WHERE status = 'open'` took 29 s on 160 cores, and 20 s on 120
  once small row groups were joined into larger splits. Round trips to the store are the likely cause.
- **Losing a job's coordinator replays the job.** Three million calls in, that cost about 5 s of quota. Replaying all 40
  million rows from stored answers took 33 s, which bounds the cost at the job's end.
