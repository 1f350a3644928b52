# S11. A worker stays out, alive, after the keeper's ledgers are lost
Status: fixed
Found by: an independent tester (a model), on the control plane
Test: `HoldTest.aWorkerThatOutlivesTheLedgersAsksToBeStartedAgain`

When the ledgers counted from 1 again, a running node ignored them as stale, and stayed out with a healthy `/health`. A node that hears no keeper, and
whose store has shown an older ledger for 10 s, now exits and says why. Its process manager then starts it afresh. It does not rejoin in place, since
all its promises about permits rest on those numbers.
