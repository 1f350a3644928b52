# Z4301. A load that picks the file of greatest priority records the others too
Status: fixed
Found by: the developer who fixed Z3505
Test: `FilteredLoadsTest.newFilesAreReadOnce`, `FilteredLoadsTest.aQueueIsWorkedThroughInAnyOrder`

With new files in `priority=1` and `priority=2`, `filename = (SELECT filename FROM n ORDER BY priority DESC LIMIT 1)` loaded the second and recorded both. Its writer meant the first to load in the next run.

The same statement with `version` for `priority` must never load the first file, so no inference could serve both. Leaving the losers new was built once, and each repeat then stored an older snapshot over a newer one ([Z3340](Z3340-newest-snapshot-walks-backwards.md)).

Under [the declared rules](../../which-files-load.md) both are refused, and each has a spelling of its own: a pick among all files of the path, or among those that the table lacks.
