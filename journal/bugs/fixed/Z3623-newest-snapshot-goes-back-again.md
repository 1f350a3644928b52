# Z3623. A load of the newest snapshot walks backwards again
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Three forms had the cause of Z3621. In the fourth, an outer join, the second reading let in no file, and only the files that it let in could be superseded. That rule is gone.

No release had this. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
