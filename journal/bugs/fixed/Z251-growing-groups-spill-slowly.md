# Z251. A GROUP BY whose groups grow modestly takes 6 to 10 times as long
Status: fixed
Found by: an independent tester (a model), on the fixes of memory
Test: `AggregationTest.groupsThatGrowAfterTheyWereMadeSpillBesideOtherCalls` checks the rows. No test checks the time.

**How it showed.** After the fix of X3, seven aggregates over 300,000 groups with texts of 256 bytes took 45 s instead of 5, and made 698 spill files instead of 200.

**Cause.** Each spill wrote the state of every group, into a sorter that had no memory and so made a file for each 512 kB.

**Fix.** A spill writes only the groups that have had rows since the last, as one run, since they are in order already. The tester's query then took 6.5 s, with 144 files.
