# Z2403. A union's branch with a rare EXISTS asks about its whole table
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aRareBranchStopsAtTheLastRow`

`ORDER BY 1 LIMIT 10` made 3,064 calls, though the other branch had all ten rows among its first 60.

`WantedRows` copies the LIMIT into each branch, which then looks for ten rows of its own.

**Fixed** by [candidates first](../../candidates-first.md). The branches' candidates are merged in order. The query makes 122 calls. The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
