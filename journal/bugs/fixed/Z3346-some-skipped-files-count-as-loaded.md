# Z3346. Some files that a filter skips are still recorded as loaded
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `ComposedLoadsTest.repeatedLoadsHoldEachRowOnce`, `FilteredLoadsTest.newFilesAreReadOnce`

The fix of [Z2201](Z2201-skipped-files-count-as-loaded.md) missed a call that is read again in a check or a count, a condition on an outer value under `LATERAL`, and a subquery that tests both a folder and a row's column.
Whatever the listing of the files could not judge was taken to let in every file.

A file now stays new unless a query proves that it is used up: see [the design](../../files-that-count-as-loaded.md). The first test was seen to fail before the fix. No tester has tried it.

Fixed later: [Z3500](Z3500-unstored-answer-keeps-a-folder-out.md).

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
