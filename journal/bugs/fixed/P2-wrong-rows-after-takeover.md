# P2. A job reports the wrong number of rows after a takeover

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `JobGuardsTest.aDeposedRunAddsItsSpendingAndLeavesTheReceiptToItsSuccessor`

`WAIT FOR JOB` gave 1,547 rows for 2,000. A deposed holder saved its figures after the takeover, and `JobEntry` ignored any later
ones with fewer calls, even at the commit.

The entry now keeps spending by epoch and adds it up, so a deposed run's last calls count too. All other figures come only from
the latest run, and the commit makes them final.
