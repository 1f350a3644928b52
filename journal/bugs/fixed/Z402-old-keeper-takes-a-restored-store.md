# Z402. A keeper that wakes after a restore in place takes over the new cluster

Status: fixed
Found by: a lead of an independent tester (a model), on restores
Test: `ControlPlaneTest.aLeaderThatWasLeftRunningThroughARestoreLeavesTheNewLedgersAlone`

**How it showed.** A keeper was frozen at ledger 54, its store was restored in place, and a new cluster started. The keeper woke and wrote 55 onward beside the
new cluster's 5 onward. Fifty seconds later the new keeper reached 55, lost, and followed the old one, which could not read the catalog. Calls through
any new gateway then failed with 42704. In the test, the new coordinator followed the old keeper from its start.

**Cause.** [Z40](Z40-old-coordinator-writes-to-restored-store.md) guards the catalog. Nothing told one store's ledgers from another's.

**Fix.** A restored store keeps its ledgers in `keeper/ID/`. A check before each write was weighed first, but a process can freeze between the two, and one
stray ledger is enough. A coordinator that finds another store's checkpoint now also exits, where it used to stay up and refuse clients.

It costs nothing. A store that an earlier release restored keeps its folder, so that an upgrade forgets no permit. A place that is emptied and given to `init`, and
not to `restore`, is not covered.
