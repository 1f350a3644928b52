# Z161. An unfinished job of the earlier release loses the version that it reads AS OF

Status: fixed
Found by: an independent tester (a model), on backups and upgrades
Test: `JobEndingsTest.aJobOfTheEarlierReleaseGetsAPinForThePastThatItReads`

After the upgrade, a `VACUUM` or a backup and restore left the job failing with 22023. The earlier release's pins have no versions
besides the snapshot, and nothing added them. The test found none held.

`OldJobs` binds each such job when a coordinator starts, before it serves, and again before each collection, and adds what it read
to the pin. A backup that is taken before the first start of this release still lacks those versions.
