# Z842. The console calls a Run rolled back while its job goes on

Status: fixed
Found by: an independent tester (a model), in the console
Test: `ConsoleOutcomesTest.aJobThatAFailedRunSubmittedGoesOnAndFitsThePage`

The page guessed a rollback from any error that followed a result. The session now reports which writes were undone, and the page marks only those.
