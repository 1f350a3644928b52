# D3. A backup of another store at the same path destroys the only backup
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `BackupTest.anotherStoreAtTheSamePathDoesNotReplaceTheBackup`, `BackupTest.aRestoredStoreCarriesOnOnlyTheBackupsThatAreNoNewerThanItsOwn`, `BackupTest.aStoreThatWasPutBackToAnOlderCopyDoesNotReplaceTheBackup`

A store was lost, `init` made a new one in its place, and the nightly backup deleted every file of the old one. The backup's place was tied
to the store's path alone.

A run now replaces a backup only if the store has all of that backup's commits: it has the same id and no lower version, or it was restored
from that version or a later one. `restore` records each ancestor's id and version under `store/ancestor/`. So a store restored from the
weekly backup does not replace the newer nightly one either.

The cost: a store that an earlier release restored in place, and that has not been backed up since, needs an empty place for its next
backup. Two stores of format 1 have no ids, so only their versions are compared.
