# Z131. After a worker is killed, a job with a budget crawls

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `StatementLedgerTest.whatASilentNodeHeldTakesNoPartOfAJobsCeiling`

The job fell from 400 calls a second to about 10, for good. A run's recorded ceiling is at most half of what is left, and the dead
worker's share filled that half. The test saw 500 calls outstanding where none were.

`BudgetBook` now reports a silent node's share to the job as spent, so the half is taken of the rest. The job can still slow down for
the 5 s until a node counts as silent.
