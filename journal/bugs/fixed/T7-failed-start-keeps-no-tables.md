# T7. A scheduled run that could not start does not keep its tables, so `RESUME JOB` fails with 58P01

Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `JobNamesTest.aScheduleWhoseTableIsGoneFailsUntilThatIsMadeAgain`

The run pinned the tables that its check had reached before it failed, so the others' files could be collected.

Such a run now has no snapshot and no pin, and `RESUME JOB` gives it both, with a new `now()`. One that the earlier release stored
keeps its pin until the next tick.
