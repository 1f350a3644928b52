# Z3723. A join above a chain of trials failed with XX000
Status: fixed
Found by: an independent tester (a model), on the mends of LIMIT
Test: `MovedCallsTest.theFirstRowsOfGroupsCanBeJoinedUnderALimit`

A regression from [candidates first](../../candidates-first.md), never released. `Rels.variables` listed the variables inside a lookup, and a streaming rule above it grouped by them all. It now leaves them out.
The test was not run before the fix, and no tester has tried it.
