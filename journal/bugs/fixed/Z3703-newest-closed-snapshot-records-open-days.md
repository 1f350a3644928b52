# Z3703. A load of the newest closed snapshot records the open days
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Where content ranks the files, all counted as superseded. Now only those do that the subquery compared.

The test was written with the fix, and not seen to fail. No tester has tried the fix. Fixed later: [Z3505](Z3505-direction-of-a-pick-by-content.md).

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
