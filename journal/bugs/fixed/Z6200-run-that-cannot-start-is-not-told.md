# Z6200. A run that cannot start stops the whole pipeline, and nobody is told
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `SchedulesTest.aRunThatKeepsFailingToStartBesideASoundStoreIsRecordedAsFailed`, `SchedulesTest.anOutageOfTheStoreFailsNoRun`

An export's disk was full, a load's bucket was down, or a load's list of files passed 16 MB. No run was recorded and no notice sent, and the step held every tick above it.

Any full disk or unclear reply was taken for the store's own trouble, which leaves a run due. An error does not say whose store it is from, but a start also writes its bookmark to the cluster's.
If that succeeds while the check keeps failing for 30 s, the run is now recorded as failed. So is one that is too large for the catalog, at once. That last case has only the tester's script, and the list of files still lies in the catalog.

The cost is that an outage of a bucket that outlasts 30 s now fails the run, which used to wait for it.
