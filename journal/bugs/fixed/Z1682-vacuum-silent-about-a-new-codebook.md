# Z1682. `VACUUM` is silent about a codebook that was committed while it ran
Status: fixed
Found by: an independent tester (a model), on the fix of Z1542
Test: `DerivedFilesTest.anErasureWarnsOfACodebookThatWasCommittedWhileItRan`

A build that began before a `DELETE` could commit after `VACUUM ... RETAIN` took its snapshot, and before its sweep. No transaction was then open, so there was no warning, though centroids of the erased rows stayed. The race was staged in a test, and not seen on a cluster.

`VACUUM` now warns if an older codebook's sample names a file that is gone. [Upkeep](Z1542-codebook-learned-during-an-erasure.md) replaces that codebook, and the next collection deletes it.
