# Fair shares and resource groups

## The problem

Under load, one user's 100 scans made another's 0.19 s sum take 433 s. Memory admitted about 50 scans, which shared the cores evenly and so all ended
together. Anything over 2 million rows queued behind them. One ad hoc query also took four fifths of a job's quota, and a user who split
work into statements of under 2,000 calls kept the priority of small ones for ever.

## The design, and what lost

Only the chosen options were built. The others lost on reasoning.

**One queue for quota and cores.** `FairQueue` is a weighted tree, used by each owner and by each node's driver pool.

**Head starts are kept where the resource is.** Kept on coordinators, they would need gossip, and reports lag by 200 ms, which is 3,000 calls at full quota.
An owner has its part of each bucket, and counts exactly. The price is a head start for each gateway, and one for each worker's cores.

**The jobs' fifth is a floor.** Added on top of the weights, it would give a job 60% beside one query of equal weight, 10 points off its share.

**Tiers have weights of 1,000, 30 and 1.** With strict priorities, five users' refills would take all of 50 requests a second, and large statements would stop.

**Threads wait although they are free.** A node has two threads a core, so two statements never queue, and the operating system gives each half.
A statement now waits while those before it use all the cores. Reads of S3 block in a socket, where Java calls a thread runnable, so the length of a turn tells them from computing.

**Start first, and judge by use.** A gate before the start would put a user's look-up behind their own scans, unless it went by a count of rows again.
Plans still decide which reserve of memory a statement may use, since that is set aside before anything has been used.

**Begin again where that is free, and otherwise pause.** 300 paused scans would keep their memory. A statement with calls would pay twice for its open requests if it began again.
Letting each of 300 scans use 3 s first would waste 900 s, so a user's statements share the 3 s.

**The leader decides on places, and keeps nothing.** If each coordinator decided from what the others reported, two could take one place.

## Measurements

All are single runs on a machine with a load of 40 to 120 on 32 cores. The benchmark page has the runs with a core for each worker. Here all four nodes shared four cores,
with 20 million rows and a job at 1,500 requests a second. The machine was much busier in the second run.

| Beside one user's 300 | ab2ea7d3 | With fair shares |
|---|---|---|
| Plain scans: another's sum, from 10 s after they began | over 30 s | median 0.69 s, worst 1.55 s |
| Plain scans: quota used; by the job | 77%; 67% | 66%; 57% |
| Scans with calls: quota used; by the job | 84%; 17% | 67%; 27% |
| Plain scans: the same user's look-up, median | 0.19 s | 0.92 s |

The last row was a mistake of the first version. The scans had spent the head start, and the look-up shared evenly with them. New statements now get four fifths of their user's share.
That row was not measured again.

## Why a job got 11%, and not a fifth

The first guess was that the owners' memory, or the job's backlog, ran short. But in the run above the job had 17% of a quota of which 84% was used: a fifth of what was sent, to the point.
The queue divides the requests that an owner sends, and an owner that is short of processor time lets permits pass. The 11% was also seen where nodes shared cores, and 20% where they did not.
That figure itself was not reproduced. Beside one user a job now gets half, but the fifth is still one of what is sent.

## What it costs, and what is left

- A statement is new for its first 250 calls, whatever its plan expects. When 50 users start large queries together at 1,000 requests a second, a small one shares evenly with them for 12 s.

## Background threads

[Spare cores](spare-cores.md) replaced nice 10.

Beside 300 scans, a job got 81% of the quota on an idle machine. `/proc/PID/task/*/schedstat` showed why: on a scaled-down run, the threads that send calls waited for a core seven times as long as they ran,
4.2 ms at each wake, against 0.8 ms without scans. The fair queue orders only drivers, and most of a call's work is on other threads.

The runs were `bench shares --rows 1500000 --quota 6000 --workers 3 --coordinators 1 --worker-memory 3g --analysts 100 --scans 40 --seconds 20`, on 8 cores of which other work took half. Each figure is one measurement.

| option | quota used | analysts' p50 |
|---|---|---|
| No scans | 96.1%, 97.9% | 1.38, 1.36 s |
| All threads alike | 75.8%, 77.2% | 2.04, 1.93 s |
| Every driver at nice 10, by `renice` | 92.3%, 93.1% | 1.46, 1.41 s |
| Only turns that go by weight, while statements compete (chosen) | 76.4% with cold JVMs, then 88.0%, 91.5% | 1.83, 1.63, 1.41 s |

The last row is of another run, at a load of 130 to 160 and not 100. Lowering every driver is simpler, and did as well. But small queries and a lone statement would then yield to the compiler, and to any other program on the machine.
A thread without privileges cannot raise its priority again, so the pool has two sets of threads. Running fewer scan threads was rejected by reasoning: the pool cannot tell how many cores the other threads need.

- A thread that a background driver happens to start, such as a carrier of virtual threads, inherits its priority.
- Where other programs fill the same cores outside any cgroup, competing large statements now yield to those too. The test run is such a case, so it runs at nice 18 as a whole.

## When many scans arrive at once

The worst waits stayed at 4 s whatever the priorities. The guess had been planning, but `system.queries` showed the small queries queued for memory: [Z1521](bugs/fixed/Z1521-one-users-scans-fill-the-pool.md).
A larger reserve for small statements would overdraw the heap. So one user's busy scans now stop well short of the pool, since they would only wait for the cores.

| In the runs above, with background threads | quota used | analysts' p99 | another user's sum, at worst |
|---|---|---|---|
| Before | 76.4%, 88.0%, 91.5% | 8.1, 4.4, 7.1 s | 2.8, 2.8, 4.6 s |
| After, and with no profiler attached | 92.3%, 97.7% | 3.0, 2.0 s | 1.2, 0.2 s |

Groups of weight 1, 3 and 6 then finished 13%, 35% and 52% of the scans, at worst 9.5 points off. Workers that share their cores were up to 10.5 off before.
