# Z3442. Backups fail after the upgrade if `cache_ttl` was raised under 0.4.0
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BackupFaultsTest.anOlderReleaseMayHaveDeletedAFileByItsOwnExpiry`

A regression from the fix of Z2560, in no release. 0.4.0 deleted answers by the expiry that they were written with, and the backup judged them by the raised setting.
A run that replaces the backup of an older release's store now goes by the written expiry. The test was written with the fix.
