# D6. A VACUUM ... RETAIN stops FOR SYSTEM_TIME AS OF on every table
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `RetentionTest.aVacuumLeavesOtherTablesPastsReadable`

A sweep prunes the log up to and including the former horizon. When only one table's horizon had moved, that was the present horizon, whose entry every
`AS OF` reads to learn how far back it may go. They all failed with 58P01 until the horizon next moved.

The sweep now stops one entry short of the horizon.
