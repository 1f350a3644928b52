# Z3822. A tie-breaker turns a pick of files round
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `FilteredLoadsTest.newFilesAreReadOnce`

`ORDER BY day, kind DESC LIMIT 1` lost each day's other file. `ORDER BY day DESC LIMIT 1` went back to an older day if the newest had two files, which no release did.
The direction was judged from one step, by all keys. The first key now decides.
By that alone, the tester's `ORDER BY priority DESC, day` still lost its backlog. It now fails with 0A000, and so does `version DESC, shop`, which is written alike.

The test was seen to fail first, and the tester's script now passes, on local files. [The design](../../files-that-count-as-loaded.md) has the rule and its cost.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
