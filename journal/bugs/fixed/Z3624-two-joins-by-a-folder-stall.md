# Z3624. A load that joins two tables by a folder's column stalls
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

Since the fix of Z2201, the query for the files put all joined tables into one subquery, without the ids that tied them, and made their product. Each now has its own, and a test of two at once is made only with those ids.

No release had this. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
