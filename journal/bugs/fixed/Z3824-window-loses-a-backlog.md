# Z3824. A window that picks the oldest file records the backlog
Status: fixed
Found by: an independent tester (a model), on files and connectors
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Under `first_value(filename) OVER (ORDER BY ts)`, the direction was ignored. In `DISTINCT ON (shop) ... ORDER BY shop, max(ts)`, the `max` outweighed it. 0.4.0 lost the backlog too.
Windows, aggregates and `LIMIT` now give their direction by one rule.

The test was seen to fail first, and the tester's script now passes, on local files. [The design](../../files-that-count-as-loaded.md) has the rule and its cost.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
