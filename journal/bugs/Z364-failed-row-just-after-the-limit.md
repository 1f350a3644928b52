# Z364. A refused row just after the LIMIT fails a lateral subquery
Status: open
Found by: an independent tester (a model), on the fix of M10
Test: `MovedCallsTest.aFailedRowJustAfterTheLimitDoesNoHarmInALateralSubquery`

**How it showed.** `LATERAL (... ai_filter(...) LIMIT 1) ... ORDER BY id LIMIT 4` fails with 38000 if the gateway refuses a text of the fifth outer row. So do a scalar subquery and a `LEFT JOIN` on a predicate. `EXISTS` does not, nor does a row further out.

**Cause,** by reading. The sorts and windows above the gate see a group's end only by the next group's first row. So that group counts as wanted, and its failure is raised.

**A fix would** have the gate tell those operators that a group has ended. None has been tried.
