# Z2550. A backup replaces its sound file with the store's damaged one
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupFaultsTest.noHarmToTheStoreSpoilsTheBackupOrGoesUnnamed`, `BackupFaultsTest.damagedAnswersThatNoBackupHasStopNoneAndAreCopiedOnceMended`

A file of 2,000 answers was cut short in the store. The next backup succeeded, and a store restored from it bought 1,976 again. Z2551 had the same cause: neither `backup` nor `verify` noticed a flipped bit in the record of `only_new`.

**Cause.** A file was copied again whenever its size or time differed, and only Parquet and derived files were checked on the way.

**Fix.** Every kind has a check, and a sound copy is never replaced by other bytes. See [the design](../../backups-by-proof.md). The test was seen to fail first.
