# The slowest call of a small query

## The problem
[A statement's account](analysts-waits.md) says that a query waited for its calls, but not where. The target is a p99 of 3 s, and 5 s for estimates.

## What the gateways allow
Latency is log-normal with a spread of 0.4, and one request in a hundred takes 20 to 40 s. We simulated 3,000 queries that wait for nothing else, and that hedge at three times the median and no sooner than 0.5 s.

| The gateway's median | One call: p99, s | 100 calls: p50, p99 | 405 calls: p50, p99 |
|---|---|---|---|
| 150 ms | 0.46 | 0.63, 0.96 | 0.72, 1.02 |
| 300 ms | 0.93 | 1.16, 1.75 | 1.34, 1.87 |

So the engine has 1.2 to 2 s for all else. While its JVMs were compiled and no fault was recent, a night on eight cores had a median of 0.8 s and a p99 of 1.7 to 2.4 s in each 10 s, which is near that floor.

## The trace
A throwaway patch stamped each call of a small query at six points, and we took each query's last call. The night had four workers, 8,000 requests/s, 200 analysts, 40 scans, MinIO and one killed worker. Its eight cores were full, and shared with other work.

| Milliseconds, in 870 queries of 100 calls or more | The middle fifth | p90 to p99 | The slowest 1% |
|---|---|---|---|
| To the owner | 46 | 142 | 271 |
| The look-up | 43 | 707 | 1,234 |
| A permit | 121 | 240 | 229 |
| Until the last hedge | 556 | 980 | 2,155 |
| The gateway | 300 | 492 | 385 |
| The replica, and back | 82 | 259 | 201 |

Outside faults, no step stood out. Every hop grew when the cores were short, most of all in the first 30 s, while ten JVMs compiled. The look-ups of the slowest queries had two causes.

## The heirs of a lost owner
For 8 s after a kill, look-ups in the lost shards took 2 to 3 s. An heir loads them as a guest, calls the roll, loads them as their owner, and asks the holder of the replicas. The asker went round a held look-up only after 2 s.

| Option | Judgement |
|---|---|
| Always go round sooner | A substitute stores nothing, so a cold cluster's first query would not be free the second time |
| Let the substitute store its answer | It could replace one that rows have had |
| **Go round after 0.3 s, for 15 s after losing an owner** | Only a site whose other calls were misses does, and for no more calls than those |

In the simulation, queries then wait at most 0.7 s longer than usual for heirs that load for 4 s. The one night after this change had a p99 of 3.1 s in the kill's 30 s, against 6.1 to 7.2 s in three before. But it had a third of the quota and no scans, so that compares little.

## A slow worker, twice
After a worker was left out, a fifth of the calls waited 1.5 s, for over 20 s. Each waited 750 ms for the slow worker's answer, and then as long again in its second look-up, for failures.
A look-up now passes over a slow worker that another has given up on in the last 750 ms. `SlowOwnerTest` checks that wait. No night was run on it.

## What stands in the way
- **On 80 machines, the catalog.** At ca3bc56e4 it took 4.7 of the 11 s of queries between p90 and p99, since the coordinators were out of cores.
- **The owners' last figures** took 0.2 to 1 s there. A query waits for them so that its record is exact when the client hears of its end.
- **The step `last_owners`** took 0.56 s of the median there, and about 0.1 s here. It includes the time in which any answer awaits its replica beside a straggler, and was not traced on those machines.
- **A hedge needs its coordinator's grant.** On full cores it left about 0.4 s after it was due. A hedge that comes with the calls would spare that, but 37 owners could then send 37.
- **`LIMIT 100` where 1% pass** is still bound by [the promise](hedging.md#limit-100-where-1-pass).
