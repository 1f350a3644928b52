# Z332. `VACUUM ... RETAIN` succeeds without erasing anything if it cannot read a file of metadata
Status: fixed
Found by: an independent tester (a model), on the life of stored data, by reading
Test: `CollectorTest.aVacuumThatCannotReadItsTableSaysThatItErasedNothing`

A sweep that cannot read a table's metadata, for a store's error or for damage, rightly deletes nothing of that table. It said so only in the log, so a user who was erasing a customer saw plain success.
The test showed that: no reason was returned, and the data file stayed. It was not tried on a cluster.

The sweep now returns the folders that it left alone, and `VACUUM` gives the same warning as for a transaction or a job that keeps old versions. The next one erases them. It costs nothing.

The next one does not always erase them, or warn: [Z560](Z560-vacuum-that-sweeps-nothing.md) is open.
