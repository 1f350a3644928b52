# Z3040. If the store takes no writes for 13 s, a waiting coordinator upgrades it under the old cluster
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `OlderClusterTest.aStoreThatTakesNoWritesDoesNotShowThatTheOldClusterHasStopped`

A new coordinator waited beside a running older release, and the store refused writes for 13 s. It upgraded the store, and neither cluster served.

**Cause.** Ten seconds without a new ledger counted as a stop, whatever the reason.

**Fix.** The ten seconds start again whenever an old coordinator answers on its port, or a write of the waiting node's own fails or takes 2 s. The test covers the second, and was seen to fail first.
