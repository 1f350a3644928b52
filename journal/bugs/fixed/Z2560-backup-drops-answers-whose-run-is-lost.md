# Z2560. A backup deletes its answers if the store has lost the run that they were merged into
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupFaultsTest.noHarmToTheStoreSpoilsTheBackupOrGoesUnnamed`, `BackupFaultsTest.answersThatVanishWithTheirManifestStayInTheBackup`, `BackupFaultsTest.aListingThatOmitsARunDoesNotEmptyTheBackup`

Backed-up segments were compacted, and the run was removed. The next backup succeeded, and kept none of the 2,000 answers. Losing a whole namespace, or one short listing, did the same.

**Cause.** The guard searched an error's message for keys that the last backup had. It had those answers under other keys.

**Fix.** A file is dropped only if the backup holds its successors. See [the design](../../backups-by-proof.md). The tests were seen to fail first.
