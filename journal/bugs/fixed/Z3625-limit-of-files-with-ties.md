# Z3625. A LIMIT of files with ties doubles some and loses others
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.newFilesAreReadOnce`

The write and the query for its files each picked their own ten of `ORDER BY day LIMIT 10`. In both, the paths now break the ties of any LIMIT on the new files.

0.4.0 recorded all the files. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
