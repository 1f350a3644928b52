# M11. A refresh keeps pieces that are out of date

Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MaterializedViewsTest.aRefreshDoesNotKeepADroppedColumnsValues`, `MaterializedViewsTest.aCastOfTextToATimeRedoesOnlyThePiecesWhoseTextNamedThePresent`

A column of our own table that was dropped and added again kept its values in a view, and a text `'now'` that was cast to a time
kept its old time.

The field ids of [J2](J2-refresh-keeps-stale-pieces.md) cure the first. For the second, a piece that
has met such a text is not kept. Refusing every such cast [cost too much](Z114-cast-makes-every-refresh-full.md).
