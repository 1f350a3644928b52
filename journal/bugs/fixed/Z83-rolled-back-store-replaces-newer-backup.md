# Z83. A store that was put back replaces the newer backup after a few commits
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `BackupTest.aStoreThatWasPutBackIsStillRefusedAfterOtherCommitsAndWithoutTheirLog`, `BackupTest.aStoreCarriesOnItsBackupAfterARestartAndWithoutTheLogSince`

The guard of [D3](D3-backup-replaced-by-another-store.md) took the same id and no lower version for the same history. A store that was put
back to a file system's snapshot soon passed the backup's version with other commits, and the next run deleted the only copy of a table.

Comparing the id of the backup's last entry with the log would not do, since the log is pruned long before a weekly backup comes. Instead,
each process adds a key under `store/writer/` to its first commit. A store that is put back goes on under new processes, so the two
histories part no later than the first key that only one of them has. A backup of that version or a later one is not replaced.

The cost is one small key, kept for ever, for each start of a coordinator that commits. Two histories that earlier releases wrote on both
sides have no such keys, and only their versions are compared. The same holds if a process outlives the rollback without having seen any
of the lost commits.
