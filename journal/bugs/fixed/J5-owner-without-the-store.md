# J5. One worker that loses the store stops a whole job
Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `AnswerStoreTest.anOwnerThatIsCutOffFromTheStoreReadsThroughAnotherWorker`

The scheduler left such a worker out, but it stayed the owner of its shards. Look-ups of answers that only the store had waited there for ten minutes, and no piece with such a row could end.

An owner whose reads have given nothing for 2 s now also asks another worker to read for it, and takes the first reply. Dealing its shards to the others was the first idea. It needs the keeper to
judge whose store is silent, and moves shards away from the only disk that has their newest answers.

Relayed answers are not kept on the owner's disk, so they are slower. An owner that has yet to load a shard's index still waits 10 s, and then buys what it does not find.
