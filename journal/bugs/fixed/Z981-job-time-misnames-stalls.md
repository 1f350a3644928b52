# Z981. A job's wait for one owner is booked as quota or SQL
Status: fixed
Found by: an independent tester (a model), in a stress test
Test: `SlowOwnerTest.callsThatPileUpAtOneOwnerAreOverflowAndThatOwnerIsNamed`, `SlowOwnerTest.anOwnerThatLoadsStoredAnswersIsNamedOnceTheQuotaNoLongerBinds`

`system.job_time` booked a slow owner as `quota`, with 27% of the quota in use, and 82 s of loading stored answers as `sql`. `waiting_for` stayed NULL.

**Fix.** Tasks and owners report both to the statement's ledger, which names the worker. The causes are `slow owner` and `stored answers`.
