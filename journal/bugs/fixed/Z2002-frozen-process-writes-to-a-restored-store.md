# Z2002. A process that is frozen through a restore in place can still write to the restored store
Status: fixed
Found by: an independent reviewer (a model), on reading the journal
Test: `BackupTest.aDeleteThatWasOnItsWayThroughARestoreInPlaceRemovesNothingThere`, `RestoreInPlaceTest`

It was only read at first. A test then showed lost rows: a collector chose its garbage, slept through a restore in place, and deleted data files that the backup had brought back.

**First try.** The collector reads the catalog before each 128 deletes, which fails in another store. That left a process that freezes after its check, and a request that the network holds.
No check can close that, since the old request and a rightful new one are the same bytes. So the old request must name something that the new store does not have.

**On S3** that can only be the key. Every restore puts its files in a new folder, `restored-ID/`, which `store-folder` names (`RestoredStore`).
The two heads stay at the top. In the folder they would be unsafe: MinIO accepts `If-Match` on a missing key, so a late raise would bring the old heads back, and the old cluster would go on acknowledging commits that nobody reads.

**In a directory** no file moves (`DirectoryFence`). A write holds its temporary file, and a delete its open folder, before it checks for `catalog/id-ID`. If the place was emptied earlier, the check fails. If later, what it holds is gone.
A restore removes empty folders, for an operator who deleted only the files. NFS may answer the check from its cache for up to a minute, and macOS has no delete through an open folder. Neither was tried.

| option | why not |
|---|---|
| Delete only if the ETag matches | A restored file has the same content, and so the same ETag |
| Give restored files new names | Rows' identities and random answers are keyed by those names, and the log's keys would still be shared |
| Refuse to restore in place | It takes away the usual recovery |
| A folder only if the backup was made in that place | A second drill in one place would be unprotected: the backup knows nothing of the first |
| A folder in directories too | It would move files that operators' programs read, where there is no need |

**Cost.** On S3, a restored store's keys are longer, and policies that name its subfolders must follow. A node's start makes one more GET and one listing. In a directory, a write makes two more `stat` calls.
The first test failed before the fix. `RestoreInPlaceTest` sends a late delete and a late overwrite for every file of two generations, and was written with the fix.

An independent tester (a model) tried the fix, and found the changed test sound. Restores in place survived frozen nodes and a late write of the head. No test freezes a node between its check and its delete.
