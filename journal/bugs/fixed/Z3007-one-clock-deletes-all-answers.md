# Z3007. One worker whose clock is far ahead deletes every stored answer
Status: fixed
Found by: an independent tester (a model), on long-running work
Test: `ExpiryTest.aWorkerWhoseClockIsFarAheadDeletesNothing`

Each worker deleted expired files of all namespaces by its own clock. It now goes by the earlier of that and the store's, as merges did. The audit had the same fault, as Z3101. Its test was not run against the old code.

An independent tester (a model) then ran the finder's script, which passed, and tried nothing new.
