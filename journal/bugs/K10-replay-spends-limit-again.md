# K10. A replay spends a LIMIT's allowance again

Status: open
Found by: an independent tester (a model), on what the manual admits
Test: `RecoveryTest.aReplayOfASampleDoesNotSpendALimitsAllowanceAgain`; the fixed part: `RecoveryTest.aReplayDoesNotSpendALimitsAllowanceAgain`, `LostSpendingTest.aReplayDoesNotSpendALimitsAllowanceAgain`

After a lost node, a replay may meet its rows in another order, and asks about other ones. `FirstInputs` keeps the first rows only
for simple plans, up to 16 MB, in the coordinator's memory.

**Fixed.** They are also kept over set-returning functions and groups, unless a group's values depend on the order of its rows. `LIMIT 3000` over groups had asked about 4,267 rows.

**Fixed later.** A job stores the input of paced calls as stages if it is sorted, and sorts up to 10 million rows that a replay might meet in another order. [Candidates](../candidates-first.md) are sorted with no ties left.
Five of the six checks of the finder's script now hold, among them both jobs. No tester has tried this.

**Open.** A statement that is no job has no stages, so its replay draws `random()` anew: `LIMIT 6000` asked about 8,215 rows. Putting the earlier rows first would make them likelier than the sample allows.
A fix would draw by the row's origin and a seed of the statement. The cap of 16 MB also stays, and so does a job's input of over 10 million rows. The result is right; only the bound on calls is passed.
