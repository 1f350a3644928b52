# Z6703. The console's buttons drop their statements' notices
Status: fixed
Found by: an independent tester (a model), in a browser
Test: `ConsolePipelinesTest.aPipelineIsAGraphWhoseStepsCanBeRunAndResumed`, `ConsolePipelinesTest.aCancelThatMissesAScheduledRunSaysSo`

It shares its cause and its fix with [Z6701](Z6701-console-buttons-ignore-the-session.md).
