# Z3702. A load of the oldest file loses its backlog if its subquery has a max()
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Any `max` of content counted as picking the newest, even in `ORDER BY max(ts) LIMIT 1`. Under a LIMIT, only the direction of the order now decides.

The test was written with the fix, and not seen to fail. No tester has tried the fix. Fixed later: [Z3505](Z3505-direction-of-a-pick-by-content.md).

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
