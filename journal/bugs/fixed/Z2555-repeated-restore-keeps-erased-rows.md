# Z2555. A repeated restore keeps erased rows and answers
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aRestoreIsNotRepeatedFromANewerBackup`

A restore was killed, and repeated from a newer backup at the same place. Files that had been erased in between stayed in the new store, where nothing would ever delete them.

**Cause.** The claim on the target named only the source's place.

**Fix.** A restore's claim has the version too, and a repeat from another is refused. So is one onto an unfinished restore of an earlier release.
Deleting the strays was rejected: a stalled run could wake and delete a live store's files. The test was written with the fix, and not seen to fail.
