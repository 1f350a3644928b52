# Z1434. Commits stall for minutes on a busy distributed MinIO
Status: fixed
Found by: a working night on 64 machines
Test: `WritePriorityTest.processesThatReadWithoutAPauseStarveNoCommitAndMissNone`, `CrowdedReadsTest.readersOfOneProcessDoNotRaceToWriteOneKey`

With 80 workers and 1,000 analysts, the catalog took about 30 commits in 17 minutes, with gaps of up to three. A job had made all its calls after 514 s, and committed after about 1,050, with no reason in `waiting_for`.
A second job was never accepted. [The run](../night-on-many-machines.md) has more.

Writes of `catalog/head` and of the log's next entry timed out, though a new key took 0.3 s late in the run. So the suspect is MinIO's lock on each of those two keys. It is not proved, and the test shows only the first of these:

- While one write is slow, each further shared read of a coordinator sends the same write, and the client retries each.
- Every node's readiness probe reads the head, and every statement reads both keys.

The store's cores were also full for the first minutes. Thread dumps showed every sampled worker in its upload of answers, which comes once a second, and some in dozens of small reads at once.
