# Z6027. The manual's load of a backlog stops at a day that gives no row
Status: fixed
Found by: a reviewer (a model), from the manual's own caveat; shown by an independent tester (a model)
Test: `PipelineFilesTest.theManualsLoadOfABacklogPassesADayThatGivesNoRow`

The recipe took the first day that had no row in the target. A day whose rows a filter dropped stayed that day for good, while each run committed.

It now takes the first day with a file that `system.loaded_files` lacks, which also picks up a late file of an earlier day. The test runs the page's own condition. Each run now reads the table's record once more.
