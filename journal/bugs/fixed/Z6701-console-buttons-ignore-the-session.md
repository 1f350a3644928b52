# Z6701. The console's buttons ignore a raised budget, and drop what their statements say
Status: fixed
Found by: an independent tester (a model), in a browser
Test: `ConsolePipelinesTest.aPipelineIsAGraphWhoseStepsCanBeRunAndResumed`, `ConsolePipelinesTest.aCancelThatMissesAScheduledRunSaysSo`

A button runs its statement in a session of its own, since the query box may be busy or in a failed transaction. That session lacked the box's settings, so Resume failed again on a budget that had just been raised. It now takes the box's budgets and error policy first.
Run still has the budgets of the `SUBMIT`, as `RUN JOB` does.

The page also dropped the statement's notices, such as the steps that will not follow, and a cancel that came after a scheduled run's commit said nothing (Z6703). Both are now shown. The cost is one more query for such a cancel.
