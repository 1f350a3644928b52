# Z6204. The manual's way to load a day again can double rows
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `PipelineFilesTest.loadingFilesAfreshLosesAndDoublesNoRow`

A transaction deleted a day's rows, a scheduled load took one more file of that day, and `FORGET FILES` then forgot that file too. Its rows were loaded twice.

`FORGET FILES` took the record from its own statement's snapshot. It now fails with 40001 if the record has changed since the transaction first used the table.
The test found the opposite case too: one that matched no file relied on nothing, so a later `DELETE` removed the rows of a file that stayed recorded. It now always conflicts with a load that commits first.

Relying on all the table's rows, as `TRUNCATE` does, was rejected, since any plain insert would then fail it. The cost is a retry if a load of other files commits meanwhile.
