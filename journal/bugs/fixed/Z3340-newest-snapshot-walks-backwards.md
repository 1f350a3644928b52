# Z3340. A repeated load of the newest snapshot walks backwards
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `FilteredLoadsTest.newFilesAreReadOnce`

A `MERGE` of the new files with `day = (SELECT max(day) FROM n)` stored the prices 30, 20 and 10 in three runs, though no file arrived. No release did that.
The fix of [Z2201](Z2201-skipped-files-count-as-loaded.md) left the older snapshots new, and each run took the greatest of what was left.

A load now asks whether a repeat would let in a file that it left out, and if so records those that lost the comparison. [The design](../../later-loads.md) has the options.
That costs up to three more rounds of queries, only where a statement compares its new files with each other. The test was seen to fail first. No tester has tried this fix.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
