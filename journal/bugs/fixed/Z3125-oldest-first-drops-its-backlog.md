# Z3125. Some loads of the oldest folder record the whole backlog
Status: fixed
Found by: the developer who fixed Z3340
Test: `ComposedLoadsTest.repeatedLoadsHoldEachRowOnce`, `FilteredLoadsTest.newFilesAreReadOnce`

Under `day <= ALL (SELECT day FROM n)`, the later days counted as superseded, and never loaded. The fix of [Z3340](Z3340-newest-snapshot-walks-backwards.md) knew only a bare `min` to go forwards.

The direction is now found by trying it on the files, and a file is superseded only if later ones keep it out: see [the design](../../files-that-count-as-loaded.md). The first test was seen to fail before the fix. No tester has tried it.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
