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
- The worst waits are still over the targets when 300 statements arrive at once. Coordinators bind and plan in order of arrival, which is the likely cause. It was not profiled.
- Driver threads have the same priority as the thread that sends calls. A lower one might keep the quota full on shared cores. It was not tried.
