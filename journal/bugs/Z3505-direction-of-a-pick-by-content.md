# Z3505. A subquery that picks files by their content can be taken for the wrong direction
Status: open
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.aBacklogIsWorkedThroughHoweverItsContentIsCompared`

If no path gives the files' order, only `min`, `max` and `ORDER BY` tell whether a subquery picks the oldest or the newest. Under `ts <= ALL (...)` or `NOT EXISTS`, the others are recorded, as in 0.4.0.
`ORDER BY now() - ts LIMIT 1` is taken for the oldest, so each repeat loads an older file, which 0.4.0 did not.

Taking every unknown direction for a backlog was tried, and caused Z3700 and Z3701. A fix would order the files by that content, as it does by their paths.
