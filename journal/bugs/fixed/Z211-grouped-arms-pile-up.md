# Z211. Idle cursors over unions of hundreds of GROUP BYs end workers
Status: fixed
Found by: the developer (a model) who fixed H2, while trying to break that fix
Test: `ManyScansTest.anIdleCursorLeavesNoPileOfGroupedArms`

**How it showed.** Four cursors, each over 200 grouped arms, ended a worker of 1 GB. In the test, the worker's memory did not settle within 120 s.

**Cause.** An arm's scan ended its [turn](H2-many-scans-end-a-worker.md) once its rows had reached the final aggregation, so all arms ran, and each kept its groups
for a client that was not reading. The bound of 125% was for each statement.

**Fix.** A task with no scan holds a turn too, until its rows are sent. While the pool has no room to spare, one task goes on at a time. Once the pool is at 145%,
any such statement that holds over 15% fails with 53200.

**Cost.** On a busy node, a statement with many scans reads one at a time.
