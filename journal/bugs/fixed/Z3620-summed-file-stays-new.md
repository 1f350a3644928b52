# Z3620. A file whose sums or counts are written stays new, and is added again
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.newFilesAreReadOnce`

A second reading that counted the refunds beside the sales was taken to be only consulted, so each run counted all the refunds so far.
A reading whose values are written now records its files, but for those that the main reading keeps out only until their time comes.

No release had this. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
