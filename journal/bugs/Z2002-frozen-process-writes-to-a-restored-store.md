# Z2002. A process that is frozen through a restore in place can still write to the restored store
Status: open
Found by: an independent reviewer (a model), on reading the journal
Test: `BackupTest.aDeleteThatWasOnItsWayThroughARestoreInPlaceRemovesNothingThere`

It was only read at first. A test then showed lost rows: a collector chose its garbage, slept through a restore in place, and deleted data files that the backup had brought back.

**Narrowed.** The collector now reads the catalog before each 128 deletes, which fails in another store. `BackupTest.aCollectorThatSleptThroughARestoreInPlaceDeletesNothingThere` failed before that.

**Open** for a process that freezes after its check, and for a request that the network holds. No check can close that, since the old request and a rightful new one are the same bytes.

| option | why not |
|---|---|
| Delete only if the ETag matches | A restored file has the same content, and so the same ETag. A directory has no such delete |
| Give restored files new names | Rows' identities and random answers are keyed by those names, and the log's keys would still be shared |
| Refuse to restore in place | It takes away the usual recovery |
| Put a restored store under a prefix of its own, which its root names | It would close the bug, and was not built. It moves every file that other engines and operators know, and changes how backups and old nodes recognize the store |

A restore to a new place is safe.
