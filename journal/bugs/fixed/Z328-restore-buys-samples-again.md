# Z328. After a restore in another place, a resumed job buys its samples again

Status: fixed
Found by: an independent tester (a model), on backups and erasure
Test: `RestoredStoreTest.aJobFindsTheSamplesOfTheRowsThatItScanned`, `RestoredStoreTest.aJobFindsTheSamplesOfTheRowsThatItStaged`, `RestoredStoreTest.generatedJobsFindTheirRandomAnswers`

A job that had bought 800 of 1,000 samples bought 1,000 more. In the test it bought all 100 again. A sample's key holds its row's place, which was made from the file's absolute URI.

**Fixed first** for rows that go from a table straight to the call. A restored store records where its original was, and places are made from the URI that a file had there.
Hashing only the key within the store would have been simpler, but unfinished jobs would then lose their samples at the upgrade.

**Long open** for rows that the job staged first, as after a join or an aggregate. Their places are in the job's own files, which a backup lacks, and staging them
again can give another order. Not tried: the backup would have to hold the pieces, and the restore rewrite the locations in them.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), no key depends on a staged file.
