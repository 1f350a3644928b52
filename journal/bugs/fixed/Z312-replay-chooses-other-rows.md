# Z312. A replayed write pays for other rows of its LIMIT
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `RecoveryTest.aReplayDoesNotChooseOtherRowsForAWrite`

**How it showed.** `UPDATE t SET a = ai_complete(body) WHERE id IN (SELECT id ... LIMIT 1000)` asked about up to 1,813 texts when a worker was killed. A full store did the same to `CREATE TABLE ... LIMIT 700`. The test asked about 4,214 for 3,000.

**Cause.** Calls waited until the LIMIT had all its rows, which helps only if nothing can be lost afterwards. A write can, and its replay's LIMIT took other rows.

**Fix.** In a write that calls models, a LIMIT runs on the coordinator, and `KeptLimits` gives a replay the rows that it chose. It does not if they come from a shared query, whose other readers would see a new run.
Sorting the rows instead would have made every such LIMIT read its whole table.

**Cost.** The rows pass through the coordinator, and stay in its memory until the statement ends. Over 100,000 rows or 16 MB are not kept, which is part of [K10](../K10-replay-spends-limit-again.md).
