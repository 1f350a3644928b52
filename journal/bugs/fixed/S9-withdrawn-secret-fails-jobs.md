# S9. One worker that missed a change of secret fails a running job (also O4)
Status: fixed
Found by: independent testers (models), on the control plane and on operations
Test: `SchedulerTest.aWorkerWithAnotherSecretCountsAsLost`

A refused handshake was a plain error, so it counted as the statement's own fault. It is now a `PeerLostException` with the same code and message, so
the work moves, and a job takes it for a setback. A stopping worker's 57P03 counts as a lost node too; that was found by reading.
