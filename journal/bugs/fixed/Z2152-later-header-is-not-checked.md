# Z2152. A later load stores a renamed column as NULL
Status: fixed
Found by: an independent tester (a model), on other systems' reported faults
Test: `LaterLoadsTest.aLaterFileOfAnotherShapeIsRefusedAndCanBeMended`, `LaterLoadsTest.aHeaderMayLackAColumnBesideANewOneOnlyIfThatIsDeclared`

Z2210 is the same bug. A header was compared only with those of the same statement, and files with no known column started the feed afresh. So a renamed column became NULL, a file with no header lost its first row,
and `SELECT *` filled other columns. A JSON object around the rows became one row of NULLs if it shared a key with them.

All four now fail, and name `union_by_name` or `records`: see [the design](../../later-loads.md). An object counts as a wrapper if a new key's first object has twice as many known keys as it has itself. Its test was seen to fail first, and the tester's script now passes. An independent tester (a model) then tried the fix, and found Z3342, Z3345 and Z3347.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
