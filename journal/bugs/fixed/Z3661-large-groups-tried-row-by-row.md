# Z3661. A LIMIT over a few large groups took minutes
Status: fixed
Found by: an independent tester (a model), on the fixes of LIMIT
Test: `MovedCallsTest.largeGroupsUnderALimitAreNotTriedRowByRow`

A regression from [candidates first](../../candidates-first.md), never released. Four aggregates over 300,000 rows took over 100 s in place of 1 s, for 50 calls. Each held the table in a join of its own, and those spilled.

A LIMIT that takes every candidate now keeps the streaming plan. So does one whose partners have too many rows for the calls at stake. Aggregates without calls of their own share one lookup.
The test was not run before the fix, and no tester has tried it.
