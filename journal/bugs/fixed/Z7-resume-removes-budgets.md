# Z7. Pausing and resuming a schedule silently removes its budgets

Status: fixed
Found by: an independent tester (a model), on schedules
Test: `SchedulesTest.aPauseLeavesItsBudgetAsSubmitted`

`RESUME JOB` copied the resuming session's budgets and error policy into the schedule, for all later ticks, against the manual.

It now gives them only to the run that it takes up.
