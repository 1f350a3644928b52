# K10. A replay spends a LIMIT's allowance again

Status: open
Found by: an independent tester (a model), on what the manual admits
Test: `RecoveryTest.aReplayOfASampleDoesNotSpendALimitsAllowanceAgain`, `RecoveryTest.aReplayOfAWindowWithTiesDoesNotSpendALimitsAllowanceAgain`; the fixed part: `RecoveryTest.aReplayDoesNotSpendALimitsAllowanceAgain`, `LostSpendingTest.aReplayDoesNotSpendALimitsAllowanceAgain`

After a lost node, a replay may meet its rows in another order, and asks about other ones. `FirstInputs` keeps the first rows only
for simple plans, up to 16 MB, in the coordinator's memory.

**Fixed.** They are also kept over set-returning functions and groups, unless a group's values depend on the order of its rows. `LIMIT 3000` over groups had asked about 4,267 rows.

**Fixed later.** A job stores the input of paced calls as stages if it is sorted, and sorts up to 10 million rows that a replay might meet in another order. [Candidates](../candidates-first.md) are sorted with no ties left.
Five of the six checks of the finder's script now hold, among them both jobs. No tester has tried this.

**Fixed for some windows.** The first rows are also kept over a window whose partition and order take in every column that it reads, since rows that tie are then equal. Its case asked about 4,946 rows under `LIMIT 3000` before the fix.
That is the shape that broke two profiles of [the promise check](../promise-check-on-0.5.0.md), and it costs what any kept rows do: up to 16 MB on the coordinator.

**Open.** A window that carries another column, such as a ticket's text, may number its ties in another order in a replay, so its rows are not kept. `SettleTies` could order them by origin, but that changes the plans by which unfinished jobs find their random answers. It was not tried.

A statement that is no job has no stages, so its replay draws `random()` anew: `LIMIT 6000` asked about 8,215 rows. Putting the earlier rows first would make them likelier than the sample allows.
A fix would draw by the row's origin and a seed of the statement. The cap of 16 MB also stays, and so does a job's input of over 10 million rows. The result is right; only the bound on calls is passed.
