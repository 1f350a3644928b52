# Z2558. In a restored store, a later grant opens rows that were removed before it
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `RetentionTest.aJobKeepsTheVersionsThatItReadsBesidesItsSnapshot`

An unfinished job read a table as of a time. After a restore, a user whose grant came later read it as of the same time, and got a deleted row. The test showed that a pruned log gives away the version too.

**Cause.** Any statement could use a version that any job held. Past privileges are read from the log, whose oldest version stood in for that time.

**Fix.** Only a job finds the versions that are pinned on its own snapshots. Others get 22023 once the log no longer reaches the time. The test was seen to fail first.
