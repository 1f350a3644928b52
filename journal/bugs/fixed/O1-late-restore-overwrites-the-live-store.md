# O1. A restore that is still running overwrites the live store that its repeat made
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aRestoreThatStallsAtAnyWriteLeavesTheStoreOfItsRepeatWhole`, `BackupTest.aRestoreThatIsInterruptedAtAnyWriteOfTheCatalogCanBeRepeated`

A restore stalled, was repeated, and woke up after a cluster had started on the new store. Both runs exited with 0, and from then on no node
or tool could read the log.

The restore looked for a store only at its start, and then wrote its entry and checkpoints with plain puts, under an identity of its own.

Each run now drafts the catalog's files under `restoring/`. One put-if-absent chooses a draft, and every run copies that one into place
(`Installation`), so a late run can only write the same bytes again. A run also stops at its next file once a head exists. It costs one read
of the head for each file, and the catalog's few files are written twice.

A put-if-absent of the first entry alone was considered and dropped: a repeat from a newer backup has another number, and the winner's
checkpoints cannot be rebuilt from its entry.
