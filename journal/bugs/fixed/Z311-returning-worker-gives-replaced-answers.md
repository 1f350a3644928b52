# Z311. While a returning worker loads its shards, it gives answers that were replaced
Status: fixed
Found by: an independent tester (a model), on stored answers
Test: `NamespaceGateTest.anOldDisksAnswerDoesNotCountUntilItsShardIsLoaded`, `NamespaceGateTest.anOldDisksAnswerDoesNotCountWhileItsLoadStandsStill`

**How it showed.** A worker was down while `model_cache = 'off'` replaced the answers. Just after its return, a table of 1,000 rows got 421 old ones. The tests were given the older answer.

**Cause.** A look-up that did not wait for the load, or that could borrow from the shard's last owner, believed whatever this node's disk had.

**Fix.** Until the shard is loaded, a hit counts only if it is the statement's own, or was stored since the load began. Otherwise the lender is asked too, and the newer answer wins. With no lender the look-up waits for the load,
since paying would replace an answer that exists. Only if the load stands still for 10 s is it a miss, which [Z451](Z451-unreadable-file-costs-other-answers.md) narrowed to a small statement and a store that is down.

**Cost.** A small statement whose texts have answers waits for a long load, as a job does. If the store is down too, it pays for answers that the disk has.
