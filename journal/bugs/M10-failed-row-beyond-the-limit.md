# M10. Behind a gate, a failed row beyond the LIMIT fails the statement
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aFailedRowBeyondTheLimitDoesNoHarmInAnExists`

**How it showed.** `WHERE EXISTS (... ai_filter(...)) ORDER BY id LIMIT 4` failed with 38000 in most runs, because the fifth row's text was refused. A
plain model predicate gave the four rows.

**Cause.** A gate's calls are unordered, so `CallOperator` raises a failure at once, even for a group that was opened ahead of need.

**A fix would** raise it only when that group's result is taken. None has been tried.
