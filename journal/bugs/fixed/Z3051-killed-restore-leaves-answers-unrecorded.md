# Z3051. A restore that is killed at its end leaves its answers unrecorded
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BackupFaultsTest.aRestoreThatIsKilledAtAnyWriteLeavesNoStoreOrAWholeOne`

A restore was killed once it had written the head. The store served, but a file of answers that it lost later went unnoticed, and replaced answers came back.

The manifests were written after the head. They now come before it, from the keys that were copied, so a stalled run cannot enter a live cluster's growing segments. The test was not seen to fail.
