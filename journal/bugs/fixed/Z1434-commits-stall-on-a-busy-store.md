# Z1434. Commits stall for minutes on a busy distributed MinIO
Status: fixed
Found by: a working night on 64 machines
Test: `WritePriorityTest.processesThatReadWithoutAPauseStarveNoCommitAndMissNone`, `CrowdedReadsTest.readersOfOneProcessDoNotRaceToWriteOneKey`

With 80 workers and 1,000 analysts, the catalog took about 30 commits in 17 minutes, with gaps of up to three. A job had made all its calls after 514 s, and committed after about 1,050, with no reason in `waiting_for`.
A second job was never accepted. [The run](../../night-on-many-machines.md) has more.

Writes of `catalog/head` and of the log's next entry timed out, though a new key took 0.3 s late in the run. Statements and readiness probes read those keys without a break, and MinIO writes a key only while nobody reads it.

**Fix.** [Reads make way for commits](../../commits-before-reads.md), and probes read another key. That was measured on four MinIO nodes. The job's part is [Z1600](Z1600-slow-store-unsettles-a-job.md).
