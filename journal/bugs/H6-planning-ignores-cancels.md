# H6. Planning ignores `statement_timeout`, cancel and a closed connection
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.checkingAJobObeysTheTimeout`; the fixed part: `PlanningEffortTest.planningManyJoinsObeysTheTimeout`

16 left joins on an `OR` took 12 s to plan, and each further one doubles that. Nothing could stop it, nor 300 correlated subqueries, `EXPLAIN`'s sampling or the check at `SUBMIT JOB`.

**Fixed.** In the planner only `ConstantFolder` had a checkpoint. Now `NodeMapper` and `Terms.rewrite`, which every rule goes through, have one. Such joins are as slow to plan as before.

**Open.** `EXPLAIN`'s sampling, the check at `SUBMIT JOB` and the binding of a view run under an `Effort` that is never stopped. A fix would bind the statement's own once, and mask it
from `Catalog.commit` on, where one thread runs others' edits. It has not been tried.
