# Z3185. A folder that a window or an aggregate keeps out counts as loaded
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2201
Test: `ComposedLoadsTest.repeatedLoadsHoldEachRowOnce`, `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

A load that held back the newest day by `max(day) OVER ()`, by `HAVING max(day) < ...` or by a model's answer about the path recorded that day's files. Such values were taken for content.

The part of the statement that gives them is now run again, with each row's file beside it: see [the design](../../files-that-count-as-loaded.md). The first test was seen to fail before the fix. No tester has tried it.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
