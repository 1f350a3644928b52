# Z139. A coordinator that is cut off gives back its job's ceiling

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `StatementLedgerTest.whatANodeHeldCountsAsSpentIfTheStatementEndsWithoutItsLastReport`, `JobGuardsTest.whatALostWorkerHeldCountsAgainstLaterTriesAndRuns`

A job made 6,332 calls of 6,000. Its old holder still reached the store, ended in order without hearing from any worker, and removed
the ceiling that covered their last calls.

It has the cause of [Z132](Z132-lost-share-is-given-out-again.md), and the same fix: the ceiling is lowered only to what the
unsettled accounts held.
