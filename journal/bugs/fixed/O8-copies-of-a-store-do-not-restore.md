# O8. `restore` cannot read a store that was copied between S3 and a directory, or in two passes
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aStoreIsRestoredFromItsCopyOnAnotherKindOfStoreOrFromOneMadeInTwoPasses`, `BackupTest.aHeadThatStopsTheNodesIsDamageInTheStoreItself`

The catalog's head is an object's content on S3, and a file's name in a directory. The tools read only the form of the place that they were
given, so a downloaded or uploaded store was "missing" or "not a directory". Two passes of `rsync` leave two names, which was "damaged".

The tools now read through `CopyView`, which takes either form and, of several values, the highest whose checksum holds. `verify` still
reports such a head in a store that is where it was made, since its nodes refuse it. It costs one more request for each read of the head.
