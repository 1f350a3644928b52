# V5. History and a tag's total miss a job's first run

Status: open
Found by: an independent tester (a model), on the console
Test: `LostSpendingTest.theHistoryHasTheCallsOfARunThatWasKilled`

A run writes its record when it ends, so one whose coordinator is killed has none.

A successor could write it from the spending that the job now keeps for each epoch, but a deposed run that is still alive would
then be counted twice. Not tried, for lack of time.
