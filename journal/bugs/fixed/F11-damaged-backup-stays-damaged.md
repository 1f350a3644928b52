# F11. A backup that is damaged stays so, while every later run reports success
Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `BackupTest.aCopyThatWasDamagedInTheBackupIsMadeAgain`

One bit was flipped in a backup's data file. Later runs succeeded, and the restore failed. A run trusted any copy of the right size.

Each run now reads every copy that it keeps, compares its CRC with the inventory's, and copies the file again if they differ. A copy that an
interrupted run left is compared with the store's file. Checking a share at each run was rejected, since a run that succeeds could then
still leave a backup that does not restore.

The cost: a later run reads the whole backup, as `verify` does, though it still writes only what is new.
