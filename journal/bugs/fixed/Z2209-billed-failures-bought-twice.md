# Z2209. Billed failures are bought in a batch, and again live
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `DeadlinesTest.aNightThatOnlyRetriesFailedRowsBuysEachOnceAndCommits`

A delivery with no value was dropped, so that live calls would judge the question: 60 calls for 30 rows. The judge now takes the failures that are already paid for. See [second opinions](../../second-opinions.md).

An independent tester (a model) then tried the fix, and found [Z3320](Z3320-spoiled-batch-commits-nulls.md).
