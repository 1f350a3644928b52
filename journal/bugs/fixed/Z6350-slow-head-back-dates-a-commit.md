# Z6350. On S3, a past time gives other rows later if one write of a commit was slow
Status: fixed
Found by: an independent tester (a model), on commits through the leader
Test: `CommitSimulationTest.aCommitsTimeAgreesWithEveryReadThoughWritesStall`

A relay held a `DELETE`'s write of `head-next` for 5 s. A read meanwhile counted 10 rows, and `AS OF` its time later gave 2. That brought back [Z401](Z401-stalled-commit-is-back-dated.md).

**Cause.** A commit is dated once its entry is stored, before the heads are raised. So a read must ask for the next entry. Two short cuts of 0.6.0 went by the heads alone:
reads while the process was writing, and reads that were served by the GETs beside an entry. Both could also miss a rival's entry.

**Fix.** A read does without the next entry's key only if this process then wins that number, with an entry that it sent after the read began. Otherwise it asks.
The simulation has the rule: a commit's time follows the start of every read that missed it, and precedes the end of every read that saw it. Writes and their replies stall beside a leader, a cut-off coordinator and a tool.

**What failed.** Always asking for the key held up the entry's write, which waits for such a read. The simulated feed fell to 1,460 commits, under its floor of 1,500.

**Cost.** A read that meets an append waits for its entry, up to a round trip more. The simulated feed makes as many commits as before: 1,724 and 1,712 on two seeds.
On the simulated store that locks keys, with a leader lost, the median read stayed at 0.19 s, and the longest rose from 4.8 and 3.5 s to 9.3 and 6.9 s. The new rule fails on 0.6.0 at its third seed.

**Left.** A store that wrongly denies a new entry can still make a read miss it, until the first head is written. Dating a commit between the two heads would close that, but they could then no longer be compared for equality.
