# Scans take the spare cores

## The problem

Beside 300 scans, `bench night` made useful calls with two thirds of its quota. The first guess was that each local node sized its threads for the whole machine. It did not: `cluster up` already gave each the cores divided by the workers.
The second was that [nice 10](fair-shares.md#background-threads) was not low enough.

`/proc/PID/task/*/schedstat` and the JVMs' safepoint logs showed the following on 32 cores. The night had 8 million rows and no faults, and each cell gives the cores that ran, and then those that threads waited for. Each column is one run.

| Threads | First 16 s | Next 25 s | The same, with the scans held to a quarter |
|---|---|---|---|
| Scans in the background | | 7.8; 33.2 | 5.8; 8.2 |
| Compilers of workers and coordinators | 8.4; 12.8 | 4.7; 7.8 | 4.7; 7.9 |
| The threads for calls | 3.6; 6.6 | 2.4; 5.7 | 3.5; 7.3 |
| Other drivers | 4.8; 11.3 | 2.2; 5.3 | 2.3; 5.9 |
| Coordinators' sessions | 2.9; 4.0 | 2.4; 3.8 | 2.4; 3.7 |
| The fake gateways | 2.4; 6.7 | 2.5; 7.1 | 3.4; 10.0 |
| All | 29.3 | 29.9 | 29.2 |
| A worker is stopped at a safepoint; of that, waiting to reach it | 4.4%; 0.2% | 9.6%; 2.9% | 4.9%; 0.2% |

- **The machine is full without the scans.** For the first 16 s they have hardly begun, and 15 JVMs compile the same code with over a quarter of the cores.
- **A low priority inside a JVM stops the whole JVM.** A collection waits for every thread to reach a safepoint, also for one that gets a tenth of a core. Workers stood still for up to 516 ms.

## Options

| Option | Result |
|---|---|
| Nice 10, as it was | 50.2% of the quota in that run |
| `SCHED_IDLE` | Worse at what was wrong: on 8 cores, workers spent up to 7.4% of their time reaching safepoints. Its one run on 32 cores, on a busy host, did not end in time |
| Normal priority, slowed while the scans' own threads queue for a core | 78.6%, with the two changes below. But it stayed at its floor when the scans ran alone, at 1.1 to 1.6 million rows/s against 4.0. Why they still seemed to queue was not found |
| **Normal priority, slowed while the thread for calls queues** | Chosen. It watches the thread that it protects, so it slows nothing when no calls are made |
| Cores pinned to each local node | Not built. The cores of a slow or dead worker would idle, and the gateways need some too |
| Pools that the leader assigns | Not built. They would idle the owners' cores whenever no calls are made. See [below](#leaving-a-crowded-worker) |

The floor is a quarter of a node's cores, so that a busy neighbour cannot stop the scans. A job's drivers are never slowed, since they feed the calls.
Only Linux counts a thread's waits. Elsewhere nothing is slowed, as nothing had a lower priority there before.

The second and third options, and the script that sampled the threads, are in the commit "Try SCHED_IDLE for scans, and slowing them by their own waits".
Four more runs were to show each change alone. Their host was so busy that the sandbox's processors waited for 200 to 900 s in each, and they show nothing.

## Leaving a crowded worker

On 80 machines of two cores, 37 owners were 77% to 90% busy while the other workers were half idle. The owners' threads for calls waited for a core a quarter of the time or more, although scans had under a quarter of their cores. The floor does nothing there.
So a worker at its floor says so in its tasks' reports, and each coordinator's large scans give it no more splits for 20 s. That makes two pools wherever owners are a minority and short of cores, and one everywhere else.
If under 40% of the workers would be left, as when all share a machine, the scans stay. The price is that the others borrow the owners' cached files.

## Beside it

- [Missed permits are made good](quota-scheme.md#longer-stalls).
- [Small queries and hedges take the quicker gateway](hedging.md#the-quicker-gateway).
- **An estimate waited behind its user's 300 scans,** since a turn's wait for a core counts as processor time, and 3 s of that make a statement large. Ordering by the expected time would not help, as that is unknown for a plan with calls.
  So a statement now passes its user's running ones if each reads four times its rows. It then is one of them, which lets only one such statement pass at a time.
- **`system.job_time` blamed the quota** for any second in which one owner lacked a permit at one gateway. Each sender now measures for what part of the time it waits for permits, and for what part it is late for them. The job's second is divided by the mean of those.

## What the whole night then gave

One run with the default sizes and faults, on the code of c378c919. **It missed every target, and was worse than the earlier runs of 65% to 68%,** which counted some 3% too little allowed quota.
Its host was busy again: the sandbox's processors waited 1,493 s for it, and the first 80 s got 23 to 25 cores of the 32. So it shows neither a gain nor a regression, and the chosen design still lacks a run on idle cores.

| | |
|---|---|
| Useful quota; rows an hour | 56.2%; 151 million, all right |
| Quota in each 10 s | 21% to 31% for 80 s, 43% to 66% for 100 s, and then 78% to 93% until the last 6 s |
| p50 and p99 of `LIMIT 100`; searches; nearest rows; estimates | 1.8 and 15.4 s; 1.5 and 10.2; 1.3 and 12.8; 3.7 and 23.3 |
| Failed queries | Only lost connections to the killed coordinator |
| Quota lost in the 30 s after the slow worker; the dead worker; the leader; the gateway | 22.7; 13.8; 8.3; 3.9 s |
| Scans | 17% of their rate alone, under the quarter that they should keep |
| `system.job_time` | `quota` for 171 of 286 s |

A rolling restart of a night of 8 million rows, on the same busy host, used 32% of the quota. It restarted 5 of 15 nodes in 168 s, with a p99 of 15 s, and no query failed. Its job with a deadline was 36 s late.
The reference job ran while the host was quiet, and took 74.8 s for a limit of 70.1.

## What stands in the way

- **Processor time.** On idle cores, all but the scans took 23 cores between seconds 16 and 41, and a quarter of the scans' rate needs 7.5 more. Compilers take 5 to 8 of them, so a cache of compiled code and profiles is the next thing to try.
- **The floor may be too low.** It bounds what the scans may ask for, and on a full machine they get less: 4.6 cores of a nominal 9.
- **The job's end** took about 5 s in the short night. By arithmetic, half of that is two or three rounds of hedges. The rest was not traced.
- **Leaving crowded workers** has only a unit test. On one machine all workers are crowded together, so it does nothing there.
