# M10. Behind a gate, a failed row beyond the LIMIT fails the statement
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.aFailedRowBeyondTheLimitDoesNoHarmInAnExists`, `MovedCallsTest.aFailedRowWithinTheLimitFailsTheStatement`

**How it showed.** `WHERE EXISTS (... ai_filter(...)) ORDER BY id LIMIT 4` failed with 38000 in most runs, because the fifth row's text was refused. A
plain model predicate gave the four rows.

**Cause.** A gate's calls are unordered, so `CallOperator` raises a failure at once, even for a group that was opened ahead of need.

**Fix.** Above a gate that is paced and keeps its order, the call operator hands a failure to the row's group (`GateFailures`), and the row goes on with NULL. The gate raises it once the groups before have left
and that one is wanted. Until then its rows do not end, or a cursor would be cut short silently. The test had failed with 38000 for the row of a fifth ticket.
