# Z310. A worker whose disk is full buys stored answers again, and replaces them
Status: fixed
Found by: an independent tester (a model), on stored answers
Test: `AnswerStoreTest.aLargeStatementWaitsForAnIndexThatHasFailedAndASmallOneDoesNot`, `MovedShardsTest.aWorkerThatCannotLookUpAnswersGivesUpItsShards`

**How it showed.** With one of two workers' disks full, a job bought 44,893 of 100,000 stored vectors again. The first test's large look-up ended at once, having found nothing.

**Cause.** Once the index had failed, each miss was "unknown", which buys. The worker kept its shards, and each repair began an empty index that failed again.

**Fix.** A worker whose index has failed in the last 5 minutes stands down at every gateway, as one that cannot connect does. Until its calls are recalled or its index is replaced, look-ups wait (`IndexWaits`).
The finder's script now buys nothing again. Two races of the repair, found by reading, are closed by numbering the indexes: a miss in the new one counted before its shards were marked as unloaded, and it could be told that it had segments which the old one had refused.

**Cost and limit.** One failure takes a worker out of the call path for 5 minutes. If no worker has a sound index, a large statement waits a minute and a small one 5 s, and then they pay again: a full disk should not stop a lone worker's jobs.
