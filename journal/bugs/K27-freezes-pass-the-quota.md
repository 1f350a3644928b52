# K27. A long freeze, many frozen workers, a reused name or a suspended machine can pass the quota
Status: open
Found by: an independent tester (a model), in the manual's own list of bounds
Test: `FrozenOwnersTest.aLimitUnderTenHoldsThroughOneFreeze`; for the open part, `FrozenOwnersTest.noWindowIsOverAfterAnyFreeze`

**How it showed.** The manual admits it. In the simulation, a second had 21 requests of 20 after a freeze of over ten minutes, 24 of 20 after six
owners woke together, and 9 of 8 after one freeze under that small limit. A reused name and a suspended machine were not reproduced.

**Cause.** An owner can freeze between checking its lease and writing. The keeper holds permits back for such a write, but only for ten minutes, and
only up to a tenth of the limit.

**Fixed in part.** A tenth of a limit under ten was nothing, so there one short freeze was enough. Any limit above 1 now keeps one request for a lost owner. The test had 9 of 8, 3 of 2 and 7 of 6 a minute.

**Cost.** After an owner is lost and not restarted under its name, such a limit is one request short for ten minutes. At a limit of 2 that is half.

**Tried for the rest.** With a write's permits kept for every lost owner and for ever, all the simulated cases hold. But each machine that is lost then takes a request out of the quota for good: three left 16.9 of 20 a second, and by
arithmetic twenty would leave none. The first would stop a limit of 1. That breaks promise 8, so it was dropped.

**Why no system can do better.** An owner checks its lease and then writes, and its machine can be stopped between the two for any time, as a suspended virtual machine is. Its kernel's timers stop with it. The gateway takes no fencing token, so it accepts the write whenever it comes.
To all other nodes, that machine and one that has lost power look the same, for ever. If they ever fill a window again, the write can arrive in that window. So a system either gives up quota for good with each lost machine, or can be over. Only the bounds can be chosen.

A kernel timer that kills a frozen process would cover a long `SIGSTOP`, though not a suspension, at the price of that worker. It was not built.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.

A reviewer (a model) proposed that timer again. To cover many frozen owners, or a limit of 1, it would have to kill any worker that is paused for about 5 s. It would still leave a suspended machine, so the argument above stands.
