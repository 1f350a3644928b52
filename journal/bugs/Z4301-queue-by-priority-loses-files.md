# Z4301. A load that picks the file of greatest priority records the others too
Status: open
Found by: the developer who fixed Z3505
Test: `PickedLoadsTest.aQueueByPriorityIsWorkedThrough`

With new files in `priority=1` and `priority=2`, `filename = (SELECT filename FROM n ORDER BY priority DESC LIMIT 1)` loads the second and records both. Its writer meant the first to load in the next run. 0.4.0 records both too.

**No fix is possible.** `theSameStatementNeverGoesBackToAnOlderVersion`, beside that test, has the same statement, files and table, with `version` for `priority`. There the first file must never load.
Only the meaning of a word tells them apart.

| option | fault |
|---|---|
| leave the losers new | Built once: each repeat then stored an older snapshot over a newer one ([Z3340](Z3340-newest-snapshot-walks-backwards.md)) |
| refuse unless the key is a time | Takes away loads of the greatest `version`, `batch` or `run`, which are right |
| a list of words such as `priority` | Another guess, in one language |

A queue that also has an age is understood or refused: `ORDER BY priority > 3 DESC, ts` works through it, and `ORDER BY priority DESC, ts` fails with 0A000. See [the design](../files-that-count-as-loaded.md).
