# Z163. PyIceberg's filter misses a row from before 1970 whose time ends in .999999
Status: fixed
Found by: an independent tester (a model), on connectors, logins and upgrades
Test: `PruningEdgesTest.suchARowIsFiledWithItsNeighbours`

[X4](X4-old-row-is-pruned.md)'s fix widened only our own reads. Iceberg's Java transform files such a row in the partition before, against the specification that PyIceberg follows.
Before the fix the test's two rows went to two partitions.

The row is now filed by the specification. Java readers find it there too, since their filters allow for one partition more before 1970. Rows that are already stored stay where they are until they are rewritten.
X4's first test no longer stores such a row, so `ComparisonsTest` now covers those.
