# Z3704. A file that waits for a list of ready batches is recorded
Status: fixed
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

Two kinds of statement left a file new only for a test of its date or order: a `MERGE` with the test in just one of its clauses, and one that also writes a value of all the files, such as their sum.
`batch IN (SELECT ...)` was taken for a test of its kind, so the file was recorded, as in 0.4.0.

A file now also waits for any test of its path against another table, a subquery or the clock, since a later run can find otherwise: see [the design](../../files-that-count-as-loaded.md). The tests were seen to fail first.
`batch <> 7` in one clause still records the file, as `op <> 'del'` must: no run of that statement would let it in by its path. Leaving all such files new was tried first, and replayed deletions (Z3622).

**Cost.** Two statements now fail with 0A000 when they meet such a file, though they were right if the table only lists kinds: one that also writes the waiting file's values, and a `MERGE` whose clauses look its path up in different ways.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
