# Z2401. A FULL JOIN in descending order asks about every row
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.aFullJoinStopsWhereNullsComeFirst`

With a model predicate on one side, `ORDER BY id DESC LIMIT 10` made 3,000 calls, while `EXPLAIN` promised 33.

`FullJoinAsLeft` lists that side's rows as if they had no partner, so their key is NULL and they sort first. The test for a partner comes only after their call.

**Fixed** by [candidates first](../../candidates-first.md). A row whose partner is sure to exist is no longer listed as a padded row. The query makes 10 calls. The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
