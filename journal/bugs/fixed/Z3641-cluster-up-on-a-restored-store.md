# Z3641. `cluster up` exits with an error on a store that was restored to S3
Status: fixed
Found by: an independent tester (a model), on the fix of Z2002
Test: `RestoreDrillTest.aBusyClusterIsBackedUpDestroyedAndRestoredElsewhere`

A regression, in no release. Its check of the administrator's password read the top of the place, and not the restored store's folder. It now finds the folder, and reads as the other tools do, without writing.
The drill started its nodes without that check, and now makes it.
