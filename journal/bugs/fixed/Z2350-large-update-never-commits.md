# Z2350. A large UPDATE of a merged table never commits beside small ones
Status: fixed
Found by: an independent tester (a model), on commits, merges and collection
Test: `AutomaticMergeTest.aCommitThatOthersKeepOvertakingGetsATurnAndHoldsUpNoOtherTable`

After five late catch-ups, the commit read data files under its coordinator's lock. Another coordinator still came first each time, and all other commits waited behind it.

No data file is read under that lock now. The commit [takes a turn](../../commit-turns.md) at its own table instead. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
