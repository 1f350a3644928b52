# P10. A job's `progress` and `calls` go back at a takeover

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `LostSpendingTest.progressDoesNotGoBackAtATakeover`

`system.jobs` shows the holder's live figures, which are saved every 5 s. If no other coordinator has heard them, a successor
starts from the saved ones.

A holder now saves its figures before it shows them (`ProgressSaver`), and shows the saved ones. Showing only what the periodic save had written would have made them 5 s old, and frozen them in a store outage.
So while the store is silent or slow it shows live ones, which a kill at that time can still set back. Before the fix the test's progress fell.

It costs up to one commit a second while someone watches a running job, and figures that are up to a second old.
