# Z430. A view of `(t).*` gains the table's new columns, and one of `(t).a` reads another column after a rename
Status: fixed
Found by: an independent tester (a model), on the fixes of restores, the audit, functions and views
Test: `ViewColumnsTest.aRowThatIsTakenApartKeepsItsColumns`

The fix of [Z342](Z342-whole-row-of-a-view-is-stale.md) caused this, and no release had it. Both forms went through the whole row, so a reader of the view saw a column that was added later.
PostgreSQL expands them once, like `t.*`, and so does the binder now.

A view that prints a whole row and groups by all its columns, which PostgreSQL refuses, failed with XX000 after `ADD COLUMN`. It now fails with 42803, which names the column.
The finder's script wants that view to go on working, so that one of its checks still fails: a row with the new column has no one value in a group.
