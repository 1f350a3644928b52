# Z6002. A refresh replaces the random answers of a missing or damaged file
Status: fixed
Found by: an independent tester (a model), reading the known issues
Test: `DamageTest.aViewReplacesNoRandomAnswerWhoseFileIsLost`, `AnswerStoreTest.eachAnswerThatDamageHasCostIsKnownForALoss`

With its segment missing or cut in half, a refresh succeeded and replaced 40 of 40 answers. Only a worker's log named the file.

**Cause.** The store passes over what damage has cost, since most answers can be bought again. It did not know that a view's random answers cannot.

**Fix.** `Losses` notes the shards that a load could not index and the keys that a read could not find, in segments and in runs. If that may explain the miss of a view's random answer, the look-up loads again, in case the file is back, and then fails with the file's name.
A view also records that its namespace had files, and is refused if it has none.

**What it cost.** Every load reads a damaged segment again. A new row in one of its shards fails too, since its miss looks the same. While a new owner loads, these look-ups wait and do not ask the last owner.
