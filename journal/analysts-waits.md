# Where the analysts wait

## The problem
On [104 machines](where-the-time-goes.md), small queries had a p99 of 8 to 9 s, against a target of 3, and estimates 21 s against 5. The product could not say where that time went.

## What the records of that run showed
- **One coordinator was out of cores.** Its host took 2.4 of its 4 around the leader's death, and 0.3 were idle. A coordinator spent about 50 ms on each statement, and the tunnel and its other processes another 30.
- **The p99 is mostly that fault.** Nearest rows make one call, and had the same p99 as queries of 100. The logs cover the last five minutes, in which 2.8% of the `LIMIT 100` took 4 s or more, and none 8 s.
- **Hedges run out in the slowest estimates.** Of those under 9 s, 14% had used their first 16 hedges, and of the slower ones 34%.

## The account
`SET report_time = on` charges each moment of a statement to one step, and `bench night` prints the means. The steps of running tasks are sampled, since stamps on each call would cost the job too.

One `bench night --seed 31 --rows 16000000 --faults SLOW_WORKER` at 0ee5854a, on 32 cores whose host was busy. `LIMIT 100`, after the fault's 30 s:

| Seconds | The middle fifth | p90 to p99 | The slowest 1% |
|---|---|---|---|
| Until every call had a request | 0.91 | 2.72 | 2.83 |
| The last tenth of the calls | 0.62 | 1.23 | 4.38 |
| The owners' last figures | 0.17 | 0.64 | 0.56 |
| The scan, and starting tasks | 0.18 | 0.54 | 0.59 |
| The catalog | 0.10 | 0.36 | 0.34 |
| Planning, and the audit | 0.07 | 0.15 | 0.11 |

I had expected planning and the audit to matter, and they do not. A query waits for the slowest of its owners at each of several steps, and its slowest cases for a hedge.
The first row is too high, since an answer that awaits its replica looks unsent. The step now needs most open calls to look so.

## What was changed
| Change | What it removes |
|---|---|
| The lease and the first grant travel with the calls | Two round trips from each owner before its first request, and the three messages that told it of the end |
| An owner with such an advance reports every 600 ms, not 200 | Most reports. It has the age for hedges already, and reports at once when it wants one |
| A statement's context, site and question are encoded once | An encoding for each owner. That had gained nothing with three owners |
| A start record waits up to 150 ms for another write | Up to half of the audit's requests. It is needed only before the first row |
| The leader decides on places when something has changed, and twice a second | Four fifths of the decisions, each of which collected all 300 waiting scans |
| A user's fifth large scan starts on two workers | When 100 scans move to a surviving coordinator, 8,000 tasks that were started only to be stopped. It is now about 500 |
| Once 95% of a small site's calls have replies, the late hedges go at the early age | Twice that age, for a query whose first hedges are used up |
| A coordinator says that it is alive from its network thread | A wait behind its sessions. Past 500 ms, the asker wrote to the log before each read |
| Small queries' scans keep off crowded owners | Large scans leave those, which made them look idle |

`bench coordinator --minio P --seed 5 --rows 100000 --quota 60000 --workers 24 --worker-memory 2g --coordinator-memory 2g --analysts 50 --warm-up 35 --seconds 12`, on 32 idle cores, in turn. The JVMs were young, so compiling is much of each figure.
It has no scans, faults or stragglers, so it shows only the first four changes, and those together.

| For each `LIMIT 100` | 8f0ab118 | 97472d12 |
|---|---|---|
| The coordinator's CPU, ms | 41.9, 33.0, 34.8 | 31.2, 28.7, 29.0 |
| The workers', ms | 176, 143, 151 | 129, 122, 121 |
| p99, s | 1.29, 1.25, 1.30 | 1.21, 1.27, 1.22 |

The other counts above are arithmetic or come from the simulations. **No night was run on these changes, so their effect on its p99 is not known.**

**The voucher for a lease** is the number of statements that had ended when the coordinator sent the calls. A holder whose renewals have covered all ends up to that number will hear of this one's.
The simulation refuted my first version: an answer to a subscription that had since been dropped passed for knowledge of all earlier ends. A settlement can also overtake the calls, so an owner refuses an advance for 5 s after one.

## On 108 machines
A night at ea855421 had the account and none of the changes, and a table of 75,000 files. Between faults, `LIMIT 100` spent this:

| Seconds | The middle fifth | p90 to p99 | The slowest 1% |
|---|---|---|---|
| The catalog | 0.27 | 2.33 | 7.76 |
| Calls | 1.75 | 3.23 | 3.92 |
| The audit | 0.14 | 0.42 | 0.28 |
| The owners' last figures | 0.10 | 0.27 | 0.42 |
| All else | 0.22 | 0.90 | 2.89 |

So one machine had pointed elsewhere. Reading the catalog is a statement's first step and passes through several virtual threads, so it shows any queue for the coordinator's cores. That queue came whenever the 300 scans listed their files. Two things made it worse:

- **Each statement decoded a new manifest for itself.** Statements that share a read of the catalog wake together, and all missed the cache. Decoding and summarizing manifests took 10% of a calm coordinator's samples. One now decodes for all.
- **Each waiting statement had its own read open at the leader,** whose reply carries every entry since the asker's version, with its files. A process now has 16 open at most, and the rest share the next. This was found by reading.

Neither gain was measured.

## A stopping worker
It always drained for its full 25 s. Its piece waited for the one call in a hundred that takes 10 to 60 s, and an owner hedges a job's calls only once it has nothing else to send.
After 2 s, such a worker now marks its open calls as urgent. In `StoppingAskerTest` its 1,000 calls then end within 8 s, for at most 30 hedges, and otherwise do not.

**That did not end the long drain.** In the one run on real processes, a job asked about 600,000 rows at 2,000 requests/s, on four workers of which one had been left out as slow. A worker still took 25.3 s to stop, and a piece of it was open to the end.
The job had sent 349 hedges by then.

**The piece was still asking.** One went on for 18 s after its input had been cut off. By reading, up to two pages of 8,192 rows lay beyond that point, and it was to be thrown away in any case. Such a piece is now given back at once. Owners await the requests that they have sent for it.

| `bench night --faults ROLLING_RESTART`, with 6 workers at 5,000 requests/s | ca3bc56e4 | eb1f4416 |
|---|---|---|
| Seconds for each worker to stop | 5, 11, 12, 25, 25, 23 | 3, 13, 12, 11, 1, 25 |
| Seconds until an unfinished piece was given back | Up to 25 | Under 1 |
| Quota lost in the whole restart; p99 | 84 s; 12.6 s | 125 s; 15.7 s |

Each is one run on eight overloaded cores, where half of the quota went unused before any restart, and the second had the heavier load. So the last row says nothing about the targets.
The second run's 25 s had no piece open. By reading, it waited to hand over a home that had been given up, and that wait now has a limit of 5 s.

## What stands in the way
- **Every statement reads the catalog from the store,** behind the feed's writes. Any process may write the log, so not even the leader can answer from memory.
- **A query of 100 calls still visits nearly every owner,** and waits for the slowest to send, to replicate and to settle. One buyer would have to claim each key from its owner, or two queries would pay for one text.
- **The coordinator's profile is flat.** With 12 owners, the largest parts besides the JIT were the store's client at 11%, planning at 6%, binding at 5% and owners' reports at 6%.
- **An estimate is three plans in turn:** the count, the pilot and the sample. An ungrouped one [now skips the pilot](estimates.md#a-first-try-without-the-pilot).
- **`LIMIT 100` where 1% pass** is bound by [the promise](hedging.md#limit-100-where-1-pass), and was left alone.
