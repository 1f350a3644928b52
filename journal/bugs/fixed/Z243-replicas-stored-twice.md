# Z243. With a healthy store, embeddings are stored twice
Status: fixed
Found by: an independent tester (a model), on the fix for P4
Test: `AnswerStoreTest.replicasThatOutgrowMemoryAreStoredOnceWhetherOrNotTheirBuyerIsLost`

**How it showed.** At 2,048 vectors a second on workers of 1 GB, the store and the workers' disks grew by twice the vectors' size. The test found too many bytes in the store.

**Cause.** [P4](P4-two-answers-when-shards-move.md)'s holders adopted the replicas that outgrew their memory. That was meant for an outage of the store, but two seconds of vectors outgrow it too.

**Fix.** Those replicas wait in scratch files, and are adopted only if their buyer falls silent. A holder that has half of `--answer-disk` of them refuses more, and the buyer tries another.
The holder is now chosen by a hash, since by name all workers of one host chose the same.

**Cost.** In a long outage of the store, a worker's disk can hold that much beyond `--answer-disk`.
