# P10. A job's `progress` and `calls` go back at a takeover

Status: open
Found by: an independent tester (a model), on a record checked against every promise
Test: `LostSpendingTest.progressDoesNotGoBackAtATakeover`

`system.jobs` shows the holder's live figures, which are saved every 5 s. If no other coordinator has heard them, a successor
starts from the saved ones.

Showing only saved figures would freeze them while the store is silent, when the manual promises live ones. Not fixed. The rows,
the receipt and the budgets are unaffected.
