# Z3626. A load is refused for a draw that leaves out no file
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

`day < 2` left a file out, and the load failed with 0A000 because another gate depended on a random answer. It now fails only if a file stays new that the certain tests let in.

No release had this. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
