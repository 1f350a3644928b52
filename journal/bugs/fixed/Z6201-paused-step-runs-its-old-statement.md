# Z6201. A paused step can be started only by running its old statement
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline; in the console (Z6700), by another
Test: `SchedulesTest.aStatementThatWasReplacedIsNotResumed`, `SchedulesTest.aRunByHandEndsAPauseAndGivesUpTheStoppedRun`, `PipelineSimulationTest`, `ConsolePipelinesTest.aDialogShowsAllOfTheStatementThatItsButtonRuns`

A step's wrong `DELETE` was cancelled in time, and corrected with `ALTER JOB`. `RUN JOB` then said to resume it first, and `RESUME JOB` committed the cancelled statement, which deleted 90 good rows of 100.
The console's dialog showed the corrected statement as it did so, and cut it at 300 characters with no mark (Z6700).

Only `RESUME JOB` ended a pause, and it always took up the stopped run with that run's own definition.

`RUN JOB` now ends a pause and gives up the stopped run. `RESUME JOB` compares the run's text, parameters, author and resolved names with the schedule's, before its check and again in its commit.
If they differ, it only ends the pause, or fails if there is none. The console reads the whole statement when its button is pressed, and says when the last run will be left out.

Comparing the schedule's `revision` was rejected: a new deadline or notifier, or the same statement with a higher budget, would have thrown away a half-done run.
A clause that forces the old statement was not needed, since altering the job back says the same. The cost is that `RUN JOB` no longer refuses a paused job, also after a restore.
