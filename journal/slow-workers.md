# A slow worker costs only its own share

## The problem
A stress test stopped one of four owners for 450 ms in every 500. In 30 s the job lost 21 to 24 s of its quota, and the median `LIMIT 100` went from 1.1 s to over 10.
The leader saw only silence, so the worker stayed an owner. And a task kept one backlog for all owners, which the slow one filled.

## Finding it
Only the last option was built. The others were rejected by reasoning.

| option | verdict |
|---|---|
| Compare the owners' rates | The slow one paced the rest, so all rates fell together. A worker that is left out has no rate, so it could never show its recovery |
| Late heartbeats alone | They miss a slow disk, and blame workers for the leader's pauses |
| A fixed limit on a thread's queueing time | It condemns a lone busy owner, and then its successor, and everyone in an overloaded cluster |
| A synced write each second, to time the disk | It flushes others' writes too, and finds slowness that the page cache hides |
| Each node adds up its stalls, and the leader compares them | Chosen |

A thread that computes is busy and not stalled, so a heavy load alone is no fault. A worker is compared with the median of all workers and with that of its fellow owners,
since 30 loaded owners must not be judged by 50 idle workers. A cumulative sum then finds bad stalls quickly and mild ones slowly, and a cap on each step forgives one pause.

`slow` is a member's state, like `draining`, so stand-ins, the hand-over of homes and the choice of replicas needed nothing new. The worker keeps answering,
so its permits come back without waiting for a lease, and its open calls are not paid for twice. Dropping it as if dead would also fail the queries that stream from it.

### Where the others stall too
A worker could first stall for 20% of the time and three times its peers' share. Beside large scans that passed 100%, and [a whole night](working-night.md) ran at the slow one's pace.
It must now also run for half as long as its peers do. In the simulation, one of six workers that runs 50 ms in 500 was found within these times, tried in steps up to 120 s:

| the others stall | before | with that bound | and 15 s more lag for their whole share, not 30 | and 8 s (chosen) |
|---|---|---|---|---|
| 20% | never | 40 s | 25 s | 15 s |
| 35% | never | 50 s | 30 s | 20 s |
| 50% | never | 120 s | 60 s | 40 s |

None of these blamed a worker where all twelve suffer alike, in 20 seeds of each of five ailments. The quickest won, since a wrong verdict costs one worker for a minute, and a missed one most of the quota.

## Not pacing the others
Hashing sends every task's rows to all owners, so the others get rows only if the slow one's may pile up. Each holds a row's memory, so the pile is bounded, at four backlogs.
A query gets none: its client may stop reading, and the pile would then be bought for nothing.

This defers some of the loss. The pile passes to the stand-in, which has only its own share of the permits, so it is still behind when the job ends.
In the last run below, the job's last 12 s used about half of the quota; that is the likely cause, and was not confirmed. Giving permits by the length of owners' queues was not tried.

## Figures
Six workers, four of them owners, at 2,000 requests/s, on 8 cores that other work shared. One run each, but for the first row's range. No second was over the quota.

| fault, for 30 s on S3 beside 300 sessions | found after | quota lost | `LIMIT 100`: p50; p99 |
|---|---|---|---|
| 50 ms in 500, before | never | 21 to 24 s | 10 to 16; 16 to 26 s |
| 50 ms in 500 | 7 s | 3.4 s | 1.6; 10.9 s |
| A core shared with 30 busy loops, before | never | 14.7 s | 1.7; 2.8 s |
| The same | 5 s | 3.3 s | 1.4; 8.6 s |
| The same, while other work slowed every node | 22 s | 18.1 s | 12.7; 20.7 s |

`bench analysts --workers 6 --worker-memory 1g --quota 2000 --rows 230000 --analysts 100 --idle 5 --slow-owner 45`:

| | quota used | analysts' p99 |
|---|---|---|
| Before the fault | 98.5% | 1.86 s |
| Its first 10 s | 82.5% | 6.20 s |
| The other 35 s | 98.4% | 2.19 s |

An earlier run, of 30 s with no slow tail, used only 82% after the first 10 s, with a p99 of 3.9 s. A slow home then still saved twice before it let go.
That run also had a dip of 12 s, long after the move, which was not explained.

## A worker too slow to hand over
Beside scans, queries still waited for 20 s after the verdict. Thread dumps showed no lock. The slow worker's calls thread got 1 to 2% of a core, and was computing in each of 15 dumps. And each step of leaving it added to that thread's queue:

| step | before | now |
|---|---|---|
| Taking calls back | One frame for each call, sent again twice a second until answered | The link is closed |
| A statement's outcomes | The new owners sent each look-up to the slow home, ahead of the request to hand over | They wait for the hand-over, which starts at once |
| Answers that only it has | Questions without limit, each sent again through the leader after 3 s | Four pages at a time from each owner. A small statement waits 750 ms |
| A small query's tasks | They stayed | It starts again elsewhere, unless it has returned rows |

Five workers ran a job at 6,000 requests/s, 10 scans and 40 analysts' `LIMIT 100`, on 8 cores at a load of 50 to 105. The changes were measured only together.

| | found after | queries that had waited went on after | of which failed with 40001 |
|---|---|---|---|
| Before, two runs | 20 s; 16 s | 10 to 17 s more; 2 to 12 s more | 38 of 40; 6 of 40 |
| After | 20 s | 4 to 8 s more | none of 38 |

Dropping the worker from the cluster would be simpler, but fails every query that has returned a row. Nearly every query with 100 calls still waits until the verdict, which a busy machine delays.

After that change, two other faults were tried on one of three workers, once each for 40 s at 1,500 requests/s:

| fault | found after | `LIMIT 100` at worst: calm; around the verdict; the last 20 s |
|---|---|---|
| 300 ms for each write or positioned read under its `--dir` | 7 s | 1.3; 11.8; 1.9 s |
| A relay that delays 15% of reads as TCP's retransmissions would | 27 s | 1.9; 5.6; 3.3 s |

## Stalls that follow the shards
On 80 machines, an owner was killed while a job replayed millions of stored answers. Its heir stalled under the loading, and was left out after 8 s. So was the next heir, and 22 sound workers in all, one about every 9 s.

An heir is now not judged for 15 s, unless it is itself just back from probation. And of the workers that have been heirs in the last ten minutes, only one is left out in two minutes.
A flag for "loading" in the heartbeat was rejected by reasoning: a sick worker would load for ever, and other work that follows the shards would start the same chain. The price is that an heir that really is sick is found 15 s later, and a second one two minutes later.

## Wrong guesses
- **A starved worker would stall while idle too.** Beside 30 busy loops it stalled for 50 to 100% of the time as an owner, and not at all once it was left out.
  With a probation of 15 s it came back while still starved. The first is now a minute, and each further one four times as long.
- **A long queue beside idle owners means a slow owner.** The simulation blamed a sound owner that was catching up at its full rate. But a stalling owner also reports that it lacks permits,
  since it sends in bursts. So a job now counts as bound by the quota only if an owner that does not stall says so.
