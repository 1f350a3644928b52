# Z2404. Rows that OFFSET skips are paid for in joined groups
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.joinedGroupsThatAnOffsetSkipsCostNothing`

`LIMIT 10 OFFSET 2000` over a lateral aggregate of answers made 2,010 calls. So do groups and subqueries in a union's branch.

Those shapes are told only the sum of offset and count.

**Fixed** by [candidates first](../../candidates-first.md). Values are computed in a second chain of trials, above the LIMIT. Each query makes 10 calls. On large tables, see [Z3582](../Z3582-limits-over-large-tables.md). The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
