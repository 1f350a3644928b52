# Z2351. VACUUM succeeds, though a deleted row is back in the table's files
Status: fixed
Found by: an independent tester (a model), on commits, merges and collection
Test: `AutomaticMergeTest.anErasureConflictsWithAWriteThatBringsBackAMarkedFile`

A write that relies on all rows replaces a background merge, and so brings back the old file with its marked row. A `VACUUM` that had seen only the clean file was carried over it.

An erasure now conflicts with any commit that adds a file with deleted rows, and outside `BEGIN` runs again. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.
