# Z3821. A watermark makes a load of the oldest file record its backlog
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `FilteredLoadsTest.newFilesAreReadOnce`

A `max()` or an `ORDER BY ... DESC` anywhere in the subquery counted as picking the newest, even on another table. 0.4.0 lost the backlog too. Only orders on the new files now count.

The test was seen to fail first, and the tester's script now passes, on local files. [The design](../../files-that-count-as-loaded.md) has the rule and its cost.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
