# Z2402. EXCEPT asks about the rows that its plain side removes
Status: fixed
Found by: an independent tester (a model), on queries and LIMIT
Test: `LimitShapesTest.exceptAsksNothingAboutTheRowsThatItRemoves`

Under `LIMIT 10` that made 2,950 calls, where `NOT EXISTS` makes 54.

`LowerSetOperations` narrows the first query by the second only for `INTERSECT`.

**Fixed** by [candidates first](../../candidates-first.md). A group that has a row of the plain side is no candidate. The query makes 45 calls. The test failed before the fix, and the finder's script now passes. No tester has tried the fix.
