# Z2552. An interrupted backup spoils the last one
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupFaultsTest.aBackupThatIsKilledAtAnyWriteLeavesAWholeOne`

After an upgrade, a killed backup left the older release unable to restore its own. A store that loses a key which is being overwritten did the same within one release.

**Cause.** Each run began by writing the versions that jobs read, in its own format, under the keys that the last inventory needed.

**Fix.** They are named by a hash of their content, and the inventory lists them. One with no such list means the old names. The test was seen to fail first.
