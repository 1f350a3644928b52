# Z3721. One common key makes a series' left join under a LIMIT 30 times slower
Status: fixed
Found by: an independent tester (a model), on the fixes of queries
Test: `PresortedTest.aCommonKeyLeavesTheOtherRowsInOrderAndInLargePages`

After the fix of [Z3665](Z3665-limit-waits-for-many-partners.md), one held key with over 256 rows made the join send on each left row as a page of its own, even if no row had that key. The tester's million rows took 7.7 s, against 0.2 s in 0.4.0.

Such a join now cuts a left page into rounds of at most 16,384 pairs, and sorts each. A row with a common key that would start a round goes alone, and its pairs leave with no sort, so a LIMIT still stops early.
Cutting at every such row was not chosen, since it would start a sort for each short gap between two. The cost is a second look-up of each left key, only where some key is common.

The same query over a similar table now takes 0.45 s. With `LIMIT 3 OFFSET 3000000` it takes 0.75 s, against 0.69 s with no common key (one run each, two workers).

Without the fix the test failed with 20,000 pages. The tester's script was not rerun, and no tester has tried the fix.
