# Z3. A time of 24:00 in a partitioning column gives XX000
Status: fixed
Found by: an independent tester (a model), on writes
Test: `IcebergLimitsTest.theEndOfADayIsNoPartition`

The same as a part of [F15](F15-iceberg-exceptions-leak.md).
