# F6. A write that runs again at Sync, or before a SET, escapes its budget, its timeout, REVOKE and the history
Status: open
Found by: an independent tester (a model), while reproducing a reviewer's suspicions
Test: `MessageOrderTest.aWriteThatRunsAgainAtSyncKeepsItsBudget`

**How it showed.** An `UPDATE` of 20 rows met a conflict at its commit, and sent 40 requests under `max_model_calls = 25`. Its second run was missing
from `system.queries` and the history, and outlived a `REVOKE` and `statement_timeout`. It takes a query string that ends in `SET` or `RESET`, or a
pipeline that flushes before its Sync.

**Cause.** `PortalRunner.commitIfImplicit` repeats the statements under a new `Activity`, which is never listed or watched, and which gets the whole
budget.

**A fix would** give each repeated statement a listed, watched activity that starts from what the statement has spent. None has been tried.

**The test** checks the budget, which shows that the activity is new. It does not check the listing, the timeout or `REVOKE`.
