# Z1701. A job that waits for its budget blames a slow owner
Status: fixed
Found by: a developer (a model); traced by an independent tester (a model), on 771d52c7
Test: `StatementLedgerTest.anOwnerThatLacksBudgetIsNotCalledSlow`

Calls queue at an owner that is granted no budget, and askers took any long queue beside short ones for a slow owner. No wait for a budget had a name.

The ledger knows whom it has refused. `waiting_for` now says so, and `system.job_time` counts it as `budget`.
