# Z452. A worker that adopts a stopped worker's replicas puts them over its own newer answers
Status: fixed
Found by: an independent tester (a model), on the fixes of stored answers
Test: `AnswerStoreTest.anAdoptedReplicaDoesNotReplaceANewerAnswer`

**How it showed.** The store refused answers for 15 s. Meanwhile shards moved, a query ran again under `model_cache = 'off'`, and the first owner stopped. An ordinary query then got 182 of the 400 replaced answers, and still did a minute later.
The test found 50 of its 100 newest answers.

**Cause.** [Adopted replicas](P4-two-answers-when-shards-move.md) were spooled like answers just bought, which take their keys' places in the index without a comparison. No load mended that, since a worker does not read its own files again.

**Fix.** Adoption leaves out each replica of which the index knows a newer answer.

**Cost.** One read of the index for each adopted answer.
