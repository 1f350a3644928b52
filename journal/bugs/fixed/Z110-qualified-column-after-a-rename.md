# Z110. A view that writes `table.column` breaks, or swaps its columns, when tables are renamed
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `ShownDefinitionsTest.aQualifiedColumnFollowsItsTableThroughRenames`

After a rename such a view gave 42P01. After two tables had swapped names, `cur.n - prev.n` silently changed its sign, and a refresh committed that.
`TableBinder` gave an item of FROM its table's present name, while the stored text qualifies columns by the name that it wrote. The item now keeps the written name.
The bug is older than the fixes that the tester was trying.
