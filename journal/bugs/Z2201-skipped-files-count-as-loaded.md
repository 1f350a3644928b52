# Z2201. Files that a filter skips are recorded as loaded
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `LaterLoadsTest.aFileThatItsPathKeepsOutLoadsOnceItIsLetIn`, `LaterLoadsTest.anyDivisionIntoLoadsEqualsOneRead`

Under `WHERE day < current_date`, the files that today's folder already had were never loaded. The write recorded all that its pattern matched.

It now records only those that pass the conditions on their paths. [the design](../later-loads.md) has the options and the cost. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
