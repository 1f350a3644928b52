# B1. With pgjdbc's `autosave=always`, an error in one statement silently undoes the one before it, and the commit succeeds
Status: fixed
Found by: an independent tester (a model), on real drivers
Test: `SavepointsTest.aConflictDoesNotUndoAnAcknowledgedStatementAlone`, `SavepointsTest.aSavepointThatFailsFailsTheCommit`, `SavepointsTest.aSavepointThatFailsLeavesThoseOfOtherNames`, `SilentCatalogTest.aSavepointDoesNotWaitForTheCatalog`

**How it showed.** With `autosave=always`, an `UPDATE` was acknowledged, the next statement got 40001, and the commit succeeded without the `UPDATE`. A query timeout on a
stalled store did the same, and so did the 10,001st statement of a transaction.

**Cause.** The driver sends `SAVEPOINT` with one name before each statement, and rolls back to that name after any error. Our `SAVEPOINT` could fail: it took a new
snapshot, wrote held rows and has a limit. The name then still meant the savepoint before the previous statement.

**Fix.** Every step of a statement, from Parse to Execute, goes through `TransactionBlock.attempt`. If a `SAVEPOINT` fails there, the earlier savepoints of its name are
forgotten. `SAVEPOINT` also takes no new snapshot, so a conflict is the next statement's, and the driver's rollback undoes only that.

Forgetting the name is not enough. If the failure is at the last statement, the driver's `commit()` takes the tag `ROLLBACK` for success. So `COMMIT` then fails with 40000.

**Not taken.** Marking a count of held rows in place of writing them: a later statement puts them in a file that the rollback discards.

**Cost.** After a failed `SAVEPOINT`, a transaction can only be rolled back whole, or to a savepoint of another name. A `SAVEPOINT` no longer reads the store.

**The tester's script** passes its first two cases and then runs out of its 200 s. On a frozen store, the `SAVEPOINT` that writes held rows ignored the driver's timeout for about three minutes, which is another bug, Z413.
A copy with more time passed all three. The tests above have the same three causes: a conflict, a store that stalls, and the limit on savepoints.
