# Z3506. A file of nothing but rejected duplicates loads in the next run
Status: fixed
Found by: an independent tester (a model), on the fix of Z3185
Test: `FilteredLoadsTest.newFilesAreReadOnce`

A load kept each id's first file by `min(filename)` or `rank() = 1`, or its preferred one by `rank()` over `stage = 'final' DESC`. A file whose rows all lost stayed new, and the next run loaded it. 0.4.0 recorded it.

A preference now supersedes. The first form is also that of a backlog for each tenant, so the files are recorded only if each of their rows equals one in the loaded files. Otherwise the load fails with 0A000, and says how to write either: see [the design](../../files-that-count-as-loaded.md).
A statement that reads its target, as any `MERGE` does, judges late copies itself, and still leaves them new. The tests were seen to fail first.

**Cost.** One more read of the files. And two `INSERT`s can now be refused: one that keeps the first of differing versions in this form, which 0.4.0 ran, and a backlog for each value of a column within the files, which no release ran.

`ComposedLoadsTest` has that backlog among its gates, and required it to load. No rule gives both that and this fix. It now always runs that gate in a `MERGE`, and `FilteredLoadsTest.anInsertOfEachKeysOldestFolderFailsAndLosesNoFile` has the `INSERT`.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
