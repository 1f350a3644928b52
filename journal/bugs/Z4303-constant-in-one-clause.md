# Z4303. A constant in one clause of a MERGE records the file that it keeps out
Status: open
Found by: the developer who fixed [Z3704](Z3704-file-that-waits-for-a-list-is-recorded.md)
Test: `FilteredLoadsTest.aBatchThatOneClauseKeepsOutByAConstantLoadsLater`

`WHEN MATCHED THEN UPDATE ... WHEN NOT MATCHED AND batch <> 'open' THEN INSERT` records a file in `batch=open` whose rows match nothing. Its writer meant to load it later, by another statement. 0.4.0 records it too.

**No fix is possible.** `theSameStatementDoesNotReplayAKindOfChange`, beside that test, has the same statement, file and table, with `op <> 'update'`. That file is used up: if it stayed new, it would later write its old values over a newer row.
Only the meaning of the words tells them apart.

Leaving such files new was built once, and replayed deletions ([Z3622](Z3622-merge-replays-a-file.md)). A refusal would take away the usual `MERGE` of a feed of changes, whenever a change finds no row.

The file does stay new if the test is in the source's `WHERE`, or in every clause: `aConstantThatKeepsAFileOutOfAllClausesLeavesItNew`.
