# Z3820. A pick by content is judged by the names of its files
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Under `WHERE ts = (SELECT min(ts) FROM n) LIMIT 1`, three of six files with random names were recorded unloaded. With `max`, each repeat loaded an older file, which no release did.
The names only broke ties, and were taken for the files' age. The files are no longer put in order: the statement's own extreme decides.

The test was seen to fail first, and the tester's script now passes, on local files. [The design](../../files-that-count-as-loaded.md) has the rule and its cost.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
