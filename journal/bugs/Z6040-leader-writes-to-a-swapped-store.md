# Z6040. A leader writes into a store that was swapped in
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `ControlPlaneTest.aLeaderWritesNothingIntoANewStoreThatHasTakenItsPlace`

A running leader may write its ledgers into another S3 store that takes its store's place. Stop every node first.

**Cause.** A ledger's write does not check the store's identity.

No fix has been tried.
