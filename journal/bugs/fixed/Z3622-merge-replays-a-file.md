# Z3622. A MERGE replays a file that changed nothing
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FilteredLoadsTest.aChangeThatFindsNothingToDoIsNotReplayed`

A deletion in `op=del/` that found no row stayed new, since it would have applied in another folder. It later deleted a newer row.
What the target or a model says of a row is now final, unless the same condition tests the file's time.

No release had this. See [the design](../../files-that-count-as-loaded.md). The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.
