# Z3704. A file that waits for a list of ready batches is recorded
Status: open
Found by: an independent tester (a model), on the fixes of Z3620 to Z3627
Test: `FilteredLoadsTest.aFileWaitsUntilAListSaysThatItIsReady`

Since the fixes of Z3620 and Z3622, two kinds of statement leave a file new only for a test of its date or order: a `MERGE` with the test in just one of its clauses, and one that also writes a value of all the files, such as their sum.
`batch IN (SELECT ...)`, `batch <> 7` and `filename NOT LIKE` are taken for tests of its kind, so the file is recorded, as in 0.4.0.

Leaving all such files new was tried first, and replayed deletions: see [the design](../files-that-count-as-loaded.md). `op <> 'del'` has the same form as `batch <> 'open'`.
