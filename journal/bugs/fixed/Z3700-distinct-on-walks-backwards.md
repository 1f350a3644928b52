# Z3700. A load of each shop's newest file by DISTINCT ON walks backwards
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.newFilesAreReadOnce`

The fix of Z3623 took the leading `shop` of `ORDER BY shop, ts DESC` for what is ranked, and so saw a backlog. No release did that. A partition's keys no longer count.

The test was written with the fix, and not seen to fail. No tester has tried the fix. Fixed later: [Z3505](Z3505-direction-of-a-pick-by-content.md).

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
