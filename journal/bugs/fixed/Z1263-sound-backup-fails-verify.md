# Z1263. A backup that is taken during compaction fails `verify`
Status: fixed
Found by: an independent tester (a model), on slowing backups of a cluster that was buying answers
Test: `DamageTest.aBackupDoesNotMissASegmentThatCameAndWentBetweenItsListings`

A backup copied a manifest of answers, which named segments that were newer than the backup and were merged away before it reached them. `verify` called them missing in 3 of 3 backups that took 12 to 31 s.

A backup now leaves those manifests out, since its inventory does their job. In a restored store, a worker enters the runs in a new manifest when their model is first used.
