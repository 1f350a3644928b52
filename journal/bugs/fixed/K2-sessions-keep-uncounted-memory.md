# K2. What sessions keep is counted nowhere, and ends the coordinator
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `SessionMemoryTest.preparedStatements`, `SessionMemoryTest.rowsThatOpenTransactionsHaveInserted`, `SessionMemoryTest.portalsWithLongParameters`, `SessionMemoryTest.savepointsWithLongSettings`, `SessionMemoryTest.oneUserLeavesRoomForOthersAndGivesAllBackByLeaving`, `SessionMemoryTest.driversCachesOfStatementsAreNotRefused`

**How it showed.** A coordinator of 1 GB exited at 810 prepared statements of 56 kB in one session, and at 24 transactions that had each inserted 15
MB by `VALUES`. Portals and savepoints can do the same. It was found a second time as H5.

**Cause.** `Registry` bounds only the number of a session's entries, and `HeldRows` allows each transaction 16 MB. Nothing sums them over the
connections.

**Fix.** `SessionMemory` is one account for the node, of a fifth of the heap, of which one user gets three quarters. Running scripts, prepared statements, portals,
savepoints and settings must fit, or fail with 53200. Read-ahead, held rows and what `Rerun` keeps only save time, so they get what is to spare and otherwise give way. The first 20 kB of each
charge are free, and a `COMMIT` or `ROLLBACK` is never refused, so a session can always work and give its memory back.

Charging the trees of prepared statements would have refused the caches of a few dozen pgjdbc connections, which work today. So a prepared statement keeps only its text, and is parsed again
once its tree has been collected. One huge statement is charged at most an eighth of the account, since `Effort` checks such steps against the real heap. A portal lets go of its tree once it has run.

**Before the fix** both first tests failed with `OutOfMemoryError` in the coordinator's log. The tests of portals, savepoints, shares and caches were written with the fix.
The first version charged held rows only where `Rerun` notes a statement, which a simple query inside `BEGIN` skips; the test caught that.

**It costs** a second parse after each collection, smaller files when many transactions insert by `VALUES` at once, and 40001 in place of a silent rerun for a long batch on a short account.
