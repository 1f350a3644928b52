# H6. Planning ignores `statement_timeout`, cancel and a closed connection
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.definingAViewObeysTheTimeout`, `PlanningEffortTest.theSampleOfExplainObeysTheTimeout`, `PlanningEffortTest.checkingAJobObeysACancel`, `PlanningEffortTest.checkingAJobObeysTheTimeout`, `PlanningEffortTest.planningManyJoinsObeysTheTimeout`

16 left joins on an `OR` took 12 s to plan, and each further one doubles that. Nothing could stop it, nor 300 correlated subqueries, `EXPLAIN`'s sampling or the check at `SUBMIT JOB`.

**Fix.** In the planner only `ConstantFolder` had a checkpoint. Now `NodeMapper` and `Terms.rewrite`, which every rule goes through, have one. Such joins are as slow to plan as before.

The binding of a view, a function or a default, and `EXPLAIN`'s sampling, still ran under an `Effort` that is never stopped: the view's test ended in "Read timed out". Every method
of `Binder` now runs under the statement's own, and so does the sample. The check at `SUBMIT JOB` hears the statement's cancel. Binding it once around the whole statement was
rejected, since one thread runs others' edits in a commit.
