# Z3344. `01.02.26` passes the guard on casts
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `LaterLoadsTest.aCastThatStillGetsTheDoubtfulValueIsRefused`

It was stored as 2 January under `date_order => 'dmy'`, since `TypeGuess` takes it for text. So was a date that reached its cast through an array.

The guard now checks every spelling with the year last, and the planner follows arrays.

No tester has tried this fix.
