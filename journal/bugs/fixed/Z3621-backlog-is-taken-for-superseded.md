# Z3621. A load of the oldest day records much of its backlog
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Files were ordered by every folder that the test mentioned, so `min(day) ... WHERE shop <> 99` seemed to go backwards.
They are now ordered only by what the statement ranks, in its own order. If no path gives that, its direction decides.

0.4.0 recorded all the files. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
