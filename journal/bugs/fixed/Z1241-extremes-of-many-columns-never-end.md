# Z1241. The min or max of many columns never ends
Status: fixed
Found by: an independent tester (a model), on pruning by the best value so far
Test: `ScanShortcutsTest.theExtremesOfManyColumnsAreFoundTogether`

**How it showed.** The `max` of 12 integer columns of 3,000 rows, in 30 files, ran into a timeout of 10 s.

**Cause.** Each column opened a split twice, once to test its bounds and once to read, and did both through all the columns before it. So k columns opened it 2^k times.

**Fix.** A column tests its bounds on the split as stored, and at most four columns do. A split is opened five times at most.
