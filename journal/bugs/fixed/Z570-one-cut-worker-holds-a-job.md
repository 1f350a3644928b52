# Z570. One worker that has lost the store holds up a job with a copied call
Status: fixed
Found by: an independent tester (a model), on the fix of Z382
Test: `OneOutcomeTest.aWorkerThatIsCutOffFromTheStoreSavesAndLoadsThroughTheCoordinator`, `OneOutcomeTest.aHomeThatDoesNotAnswerIsFencedOff`

With one of three workers cut off from the store, such a job stood at 90% for 76 s, said why, and committed the right rows once the cut ended. Before [Z382](Z382-predicate-runs-twice-under-a-subquery.md)'s fix it committed in 16 s without that worker. This breaks promise 8.

`UploadWait` waits for every worker that is up, and that one goes on owning shards. The fix is kept, since wrong rows are worse. Giving up on it after 10 s would bring Z382 back for three faults at once. The holder of its copies could upload them instead, which was not tried.

**Fix.** [The table of outcomes](../../one-outcome-for-a-statement.md) replaced `UploadWait`. A worker that the store fails saves its part through the coordinator, and one that does not answer is given up.
