# Z3565. A join with recall asks about every pair if a side has last_value
Status: fixed
Found by: an independent tester (a model), as a lead on the fixes of views and queries
Test: `RecallSiteTest.aSideMayHaveAWindowThatSeesTies`

The rows were right. Such a join must read the same rows each time, and `SettleTies` could not add sort keys to a window whose frame ends at a row's last peer: that would change its value.
It is the default frame, so `max` of a numeric met this too. 0.4.0 did not check.

The function is now computed with its ties broken, and each row takes the value of its last peer. Six such windows gave the same values with and without `recall` on a running cluster.
The test was seen to fail first. No tester has tried the fix.

Other frames are [Z3566](Z3566-range-with-an-offset-spoils-recall.md).

The same tester suspected that an estimate whose value is always NULL asks about every row. It does, as in 0.4.0: 3,000 calls for 3,000 rows in both. Its sample grows until it has values, as the manual says, and its NULL is right.
