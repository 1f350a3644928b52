# K27. A long freeze, many frozen workers, a reused name or a suspended machine can pass the quota
Status: open
Found by: an independent tester (a model), in the manual's own list of bounds
Test: `FrozenOwnersTest.noWindowIsOverAfterAnyFreeze`, `FrozenOwnersTest.noWindowIsOverThroughRandomFreezes`, `WriteFuseTest`; for the open part, `FrozenOwnersTest.noWindowIsOverAfterAMachineWasSuspended`

**How it showed.** In the simulation, a second had 21 requests of 20 after a freeze of over ten minutes, 24 of 20 after six owners woke together, and 9 of 8 after one freeze under that small limit.

**Cause.** An owner can freeze between checking its lease and writing. The leader held permits back for such a write, but only for ten minutes, only up to a tenth of the limit, and not once another node had the owner's name.

**Fixed for a frozen process.** The time in that gap is now bounded, so the leader can wait it out.

- `WriteFuse` arms a kernel timer just before the last check, and disarms it after the write. If 30 s pass between the two, the kernel kills the process. A worker that is frozen at any other point lives on.
- For those 30 s and one window, the leader keeps a whole write's permits for every silent owner, whatever the limit, and whoever has its name. It stops sooner once the owner's port is closed.

**Cost.** A worker that is frozen for 30 s in a write must be restarted. After an owner falls silent, a limit of 1 a second is unused for 37 s. Of a token limit, what its open requests held and a twentieth of its share come back 31 s later than before. Each write takes two more system calls.

**What stays open, and why no system can do better.** A suspended virtual machine's timers may stop with it, and the gateway takes no fencing token, so the write can come at any time. To all other nodes, that machine and one that has lost power look the same, for ever.
So a system either gives up quota for good with each lost machine, or can be over. The reserve of ten minutes remains for such machines. It is also all that covers a container's process 1, which the kernel does not kill: the Kubernetes file avoids that, and such a worker logs a warning.

A tester (a model) found that the limits held on real processes, at 1 to 1,500 requests a second. Only `WriteFuseTest` has seen the timer fire, and no test would notice if `HttpTransmitter` stopped using it.

**Tried.** With a write's permits kept for every lost owner for ever, three lost machines left 16.9 of 20 a second, and the first would stop a limit of 1 for good.
The timer was once rejected in the belief that it must kill any worker that pauses for 5 s. Corking the socket until a second check would kill nobody, but the kernel sends full segments at once, so it was not built.

**Changed tests.** `noWindowIsOver` and `aLimitUnderTenHoldsThroughOneFreeze` need owners that wake after minutes and write, so theirs are now suspended machines. `whatIsKeptForAnOwnerThatNeverReturnsComesBack` checks the larger reserve first, and its old figure 30 s later.
