# Z71. A DELETE job that loses a race deletes every row, if a column of its source was renamed

Status: fixed
Found by: an independent tester (a model), on the fix of J1
Test: `RebindingTest.aJobThatLosesARaceSeesAllOfATransactionOrNone`

The fix of [J1](J1-job-reads-two-snapshots.md) bound the text anew on the later snapshot. In `id IN (SELECT id FROM reported)`,
the inner `id` then meant the outer table's. It was F1 again, for columns.

A moved job now binds to the definitions of its first snapshot. Since the fix of [Z78](Z78-moved-job-reads-emptied-source.md), it reads
its sources' rows there too.
