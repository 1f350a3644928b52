# Z3342. Two calls of one statement overwrite each other's columns
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Two arrays of the same files, or the folders of two years, had one feed. The last call's was recorded, and the fix of Z2152 then refused the other's files.

Calls whose feeds clash in a commit now each record theirs under a name with the exact path and array. A sheet is always part of the name; no test covers that.

No tester has tried this fix.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
