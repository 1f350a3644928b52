# Z1310. An older answer stands in for a replacement in a missing run
Status: fixed
Found by: an independent tester (a model)
Test: `AnswerStoreTest.anOlderAnswerDoesNotStandInForAReplacementInAMissingRun`

Look-ups went by the store's listing, so a run that was missing failed no statement, though the manifest named it. Its answers were bought again, or rows got the older ones that they had replaced: 20 of 20 in the test. That broke promise 9.

Each listing of runs now reads the manifest too. A missing run fails the look-ups in its shards by name, until it is restored or the cache is cleared. One that a merge, an expiry or an erasure deleted is not missing.
Buying the answers again was rejected: the run's directory is lost with it, so nothing tells which of the other answers it had replaced. A missing segment is [Z1311](Z1311-older-answer-for-a-missing-segment.md).
