# G18. Behind a round-robin balancer with one broken replica, a good row is NULL, or fails its job
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.brokenReplicasThatAreTakenInTurnFailNoRow`

Behind nginx with two replicas, one broken, the last row of nearly every statement was NULL. Its tries and its probes alternated, so each probe took the good replica's turn, and the test took the
tries for independent draws. Now a sweeping number of other requests must end between two tries: 0 or 1 while others are answered, and up to 32 as more of them fail. That costs a lone bad row about
three more probes. See [the shared design](C2-nulls-behind-a-cache.md).
