# H6. Planning ignores `statement_timeout`, cancel and a closed connection
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.planningManyJoinsObeysTheTimeout`, `PlanningEffortTest.checkingAJobObeysTheTimeout`

**How it showed.** 16 left joins on an `OR` took 12 s to plan, and each further one doubles that. Nothing could stop it, nor 300 correlated
subqueries, `EXPLAIN`'s sampling or the check at `SUBMIT JOB`.

**Cause.** In the planner only `ConstantFolder` has a checkpoint, and several paths bind an `Effort` that is never stopped.

**A fix would** add checkpoints to the rewrites, and bind the statement's `Effort` once. It must be masked from `Catalog.commit` on, where one thread
runs others' edits. None has been tried.
