# Z5511. Commits and logins stop for a minute after the leader dies under load
Status: fixed
Found by: [the working night on 104 machines](../../where-the-time-goes.md)
Test: `CommitSimulationTest.aThousandReadersDoNotQueueToSettleWhenTheLeaderDies`

The leader was killed beside 1,000 analysts and a feed, on a MinIO of 16 machines. For 70 s no insert or login ended, and some statements failed with "the store does not answer a write of the catalog".
The job's calls went on, and no row was lost. The failed reads had waited a minute in `WritePriority.repair`, while the survivors wrote about one entry a second.

**Cause.** While a lost coordinator is still a member, each statement must make sure that its last commit cannot land later. Each did that by itself: it raced for the next number and then read the heads, outside the reads that statements share.
Those repairs run one at a time in a process, and their reads kept the heads locked against the writes that they waited for. So the queue grew with the number of statements.

**Fix.** Since 9ccb000b, settling joins the next entry, as any commit does.

**How we know.** The simulation had 90 readers, and never showed the stall. With 990 and the old way of settling put back, the longest read took 67 s and 17 s in two seeds, and a third failed after a minute.
With today's way, the longest read took 3.5 to 3.8 s in the same three seeds, and the longest commit 3.7 to 4.8 s.
