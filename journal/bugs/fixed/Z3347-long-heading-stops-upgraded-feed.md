# Z3347. A long heading stops a feed of 0.4.0
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `LoadRecordTest.aLongNameThatAnEarlierReleaseKeptCutIsNotNew`

0.4.0 kept only the cut name, which the fix of Z2152 compared with the file's whole one, so each load failed with 22P04.

A cut name that the feed cannot expand now stands for the name that the load's own files give that column.

No tester has tried this fix.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
