# O14. `restore` and `verify` fail on a read-only store or snapshot that was caught in a commit
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.aStoreThatWasCaughtInACommitIsReadWithoutAWrite`

A reader that finds an entry beyond the head raises the head, and the tools did so too, which fails on a read-only disk. They now read
through `CopyView` ([O8](O8-copies-of-a-store-do-not-restore.md)), which raises it in memory and cannot write. Such an entry is included, as
any node would include it.
