# Z3823. A load of each shop's newest closed day records a slower shop's open days
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Every file up to the latest loser counted as superseded, whatever its shop. 0.4.0 lost them too. Now just those do that repeats of the statement would load.

The test was seen to fail first, and the tester's script now passes, on local files. [The design](../../files-that-count-as-loaded.md) has the rule and its cost.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
