# Z2403. A union's branch with a rare EXISTS asks about its whole table
Status: open
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aRareBranchStopsAtTheLastRow`

`ORDER BY 1 LIMIT 10` made 3,064 calls, though the other branch had all ten rows among its first 60.

`WantedRows` copies the LIMIT into each branch, which then looks for ten rows of its own. A fix would merge the branches' candidates in order, and ask afterwards.

The rows are right. No fix was tried. [The generator of shapes](../limit-shapes.md) shows it too.
