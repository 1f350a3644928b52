# Z3701. A preliminary file loads after the final one that was preferred
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.newFilesAreReadOnce`

The fix of Z3621 took a comparison that ranks nothing for a backlog. No release did that. A backlog now needs a least value or a LIMIT, and a `CASE` that numbers kinds gives no order in time.

The test was written with the fix, and not seen to fail. No tester has tried the fix. Fixed later: [Z3505](Z3505-direction-of-a-pick-by-content.md).

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
