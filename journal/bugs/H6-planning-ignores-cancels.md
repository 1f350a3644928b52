# H6. Planning ignores `statement_timeout`, cancel and a closed connection
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.definingAViewObeysTheTimeout`; the fixed part: `PlanningEffortTest.checkingAJobObeysTheTimeout`, `PlanningEffortTest.planningManyJoinsObeysTheTimeout`

16 left joins on an `OR` took 12 s to plan, and each further one doubles that. Nothing could stop it, nor 300 correlated subqueries, `EXPLAIN`'s sampling or the check at `SUBMIT JOB`.

**Fixed.** In the planner only `ConstantFolder` had a checkpoint. Now `NodeMapper` and `Terms.rewrite`, which every rule goes through, have one. Such joins are as slow to plan as before.

**Open.** `EXPLAIN`'s sampling and the binding of a view run under an `Effort` that is never stopped. The check at `SUBMIT JOB` obeys the timeout since the fix of F12, but no cancel. A fix would bind the statement's own once, and mask it
from `Catalog.commit` on, where one thread runs others' edits. It has not been tried.
