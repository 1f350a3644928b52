# Z4303. A constant in one clause of a MERGE records the file that it keeps out
Status: fixed
Found by: the developer who fixed [Z3704](Z3704-file-that-waits-for-a-list-is-recorded.md)
Test: `FilteredLoadsTest.aClauseOfAMergeKeepsNoFileOut`

`WHEN MATCHED THEN UPDATE ... WHEN NOT MATCHED AND batch <> 'open' THEN INSERT` recorded a file in `batch=open` whose rows matched nothing. Its writer meant to load it later.

With `op <> 'update'`, the same statement uses the file up. Leaving such files new was built once, and replayed deletions ([Z3622](Z3622-merge-replays-a-file.md)).

Under [the declared rules](../../which-files-load.md) both are refused. A file waits by a condition in the source's `WHERE`. A feed of changes whose kind is a value in the rows still loads.
