# Z2201. Files that a filter skips are recorded as loaded
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `LaterLoadsTest.aFileThatItsPathKeepsOutLoadsOnceItIsLetIn`, `LaterLoadsTest.anyDivisionIntoLoadsEqualsOneRead`

Under `WHERE day < current_date`, the files that today's folder already had were never loaded. The write recorded all that its pattern matched.

It now records only those that pass the conditions on their paths. [the design](../../later-loads.md) has the options and the cost. Its test was seen to fail first, and the tester's script now passes.
An independent tester (a model) then tried the fix. It had caused [Z3340](Z3340-newest-snapshot-walks-backwards.md) and [Z3345](Z3345-excluded-file-stops-later-loads.md), and missed [Z3346](Z3346-some-skipped-files-count-as-loaded.md).

Fixed later: [Z3185](Z3185-window-keeps-a-folder-out.md). A folder that a window or an aggregate keeps out counted as loaded.
