# K22. Failed rows are counted once for each copy of the plan
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aFailedRowIsCountedOnceThoughASubqueryUsesItsAnswer`

**How it showed.** 20 of 200 rows failed. When a subquery used the answers, the notice and `failed_rows` said 40. `max_model_failure_rate` goes by the
same counts.

**Cause.** The planner copies the outer rows with their call, and `CallOperator` counts in each copy.

**A fix would** count in one copy only. None has been tried.
