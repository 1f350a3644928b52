# K27. A long freeze, many frozen workers, a reused name or a suspended machine can pass the quota
Status: open
Found by: an independent tester (a model), in the manual's own list of bounds
Test: `FrozenOwnersTest.noWindowIsOverAfterAnyFreeze`

**How it showed.** The manual admits it. In the simulation, a second had 21 requests of 20 after a freeze of over ten minutes, 24 of 20 after six
owners woke together, and 9 of 8 after one freeze under that small limit. A reused name and a suspended machine were not reproduced.

**Cause.** An owner can freeze between checking its lease and writing. The keeper holds permits back for such a write, but only for ten minutes, and
only up to a tenth of the limit.

**A fix would** hold them back until the process is known to be dead, which gives up quota for as long as it is not. No process can see its own
machine's suspension in time. None has been tried.
