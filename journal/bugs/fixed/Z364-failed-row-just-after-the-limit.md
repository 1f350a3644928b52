# Z364. A refused row just after the LIMIT fails a lateral subquery
Status: fixed
Found by: an independent tester (a model), on the fix of M10
Test: `MovedCallsTest.aFailedRowFailsALimitOnlyIfItsGroupIsWanted`, `MovedCallsTest.aFailedRowJustAfterTheLimitDoesNoHarmInALateralSubquery`

**How it showed.** `LATERAL (... ai_filter(...) LIMIT 1) ... ORDER BY id LIMIT 4` fails with 38000 if the gateway refuses a text of the fifth outer row. So do a scalar subquery and a `LEFT JOIN` on a predicate. `EXISTS` does not, nor does a row further out.

**Cause.** The sorts and windows above the gate see a group's end only by the next group's first row. So that group counts as wanted, and its failure is raised.

**Fix.** A paced call or gate no longer raises a failure itself. When no page moves and rows are still lacking, the driver shows the failed row's keys to the operators after it, as a `PendingFailure`.
Each puts out the group that those keys end. The failure is raised once none has any more to give.

Ending their input instead would have been less code, but would put out a group that the failed row belongs to, with a wrong count.
