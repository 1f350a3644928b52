# Z1310. An older answer stands in for a replacement in a missing run
Status: open
Found by: an independent tester (a model)
Test: `AnswerStoreTest.anOlderAnswerDoesNotStandInForAReplacementInAMissingRun`

Look-ups go by the store's listing, so a run that is missing fails no statement, though the manifest names it. Its answers are bought again, or rows get the older ones that they had replaced. That breaks promise 9.
Only `verify` and the worker's log name the file.
