# Z3645. If `cache_ttl` is raised after the upgrade, the first backup drops lost answers silently
Status: fixed
Found by: an independent tester (a model), on the fix of Z3442
Test: `BackupFaultsTest.anOlderReleaseMayHaveDeletedAFileByItsOwnExpiry`

A regression, in no release. That backup judged every model's files by their written expiry. It now does so only for models whose `cache_ttl` this release has not changed. The test was written with the fix.
