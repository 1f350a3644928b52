# K10. A replay spends a LIMIT's allowance again

Status: open
Found by: an independent tester (a model), on what the manual admits
Test: `LostSpendingTest.aReplayDoesNotSpendALimitsAllowanceAgain`

After a lost node, a replay may meet its rows in another order, and asks about other ones. `FirstInputs` keeps the first rows only
for simple plans, up to 16 MB, in the coordinator's memory.

They would have to be spooled to disk, and for a job to the store. Not tried, for lack of time. The result is right; only the
bound on calls is passed.

The test does not check that its job is still running at the kill. Add that with the fix, or it could pass by chance.
