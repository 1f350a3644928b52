# T3. FOR SYSTEM_TIME AS OF a time that has passed gives other rows later
Status: fixed
Found by: two independent testers (models), on commits and on the promises (as N2)
Test: `RetentionTest.aCommitOnItsWayNeverCountsForATimeThatHasBeenRead`, `RetentionTest.aTimeAfterTheSnapshotGivesTheSameRowsAsInAnyOtherTransaction`

A log entry is stamped before it is sent. A reading `AS OF now()` missed a commit that was on its way, and the next reading of that time counted it. The search
also began at the reader's snapshot, so an older transaction missed more.

`Catalog.closedAt` now closes a past time before it is read: if the newest entry is not later than the time, it writes an empty one. The commit on its way
loses its number, and is stamped anew. The search starts from the catalog after that, whatever the snapshot.

It costs one write for a time after the newest commit, and such a reading fails with 58030 if the store takes no writes. Stamps are still each coordinator's own
clock, so a time is closed only to within their skew. Forcing stamps to rise was rejected: one fast clock would hide hours of commits.

At first the empty entry wrote no checkpoint when its number was due one, as a tester saw by reading. It now does.

[Z401](Z401-stalled-commit-is-back-dated.md) later replaced the empty entry, and its cost, by dating each commit once it has landed.
