# Z132. A killed worker's share is given out again

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `StatementLedgerTest.whatANodeHeldCountsAsSpentIfTheStatementEndsWithoutItsLastReport`, `JobGuardsTest.whatALostWorkerHeldCountsAgainstLaterTriesAndRuns`

A job made 5,041 calls of 5,000, and a user spent 3.07 of 3. Only the ledger of one plan knew what a lost worker had held, and it
released that at its end. The first test failed with `expected: 10.0 but was: 0.0`. The second came with the method that it calls.

A ledger that closes now counts as spent whatever is held by accounts that gave no last report. It charges the daily limits, and
`DailyLimits` withholds it from the statement's later plans. A job's run leaves it in its stored ceiling when it ends. A silent node
that does answer at the end gets its share refunded, which it did not before.

Cost: a worker that takes over a second to answer at a plan's end forfeits its share too.
