# Z2559. A restore reports success though a late request took its head
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aRestoreFailsIfALateRequestOfTheOldClusterTakesItsHead`

A dead coordinator's PUT of the head arrived just before that of a restore in place. The restore exited with 0, and no node could start. It had ignored that its own write lost, since a repeat of itself may win.

It now reads the new store's catalog, and fails unless that has the chosen draft's id. The test was seen to fail first. A request that arrives after the restore has ended is [Z2002](Z2002-frozen-process-writes-to-a-restored-store.md).
