# Z3361. `verify` says that it wrote a missing head, and counts nothing as missing
Status: fixed
Found by: an independent tester (a model), on the fixes of the store
Test: `CatalogsTest.verifyNamesEitherCopyOfTheHeadThatIsMissing`

The fix of [Z1800](Z1800-minio-loses-the-head.md) caused this. The tools mend a head in memory through the nodes' code, which logged a write and hid the loss.
They now log nothing, and `verify` names a missing copy unless it is a twin that was never due. The test covers the second.
At first only older formats were excused, and `BackupFaultsTest` failed: a restore that is killed between its two heads has also made a whole store.
