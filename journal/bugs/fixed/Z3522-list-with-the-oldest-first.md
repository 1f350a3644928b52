# Z3522. A lost batch is bought twice if its provider lists the oldest first
Status: fixed
Found by: an independent tester (a model), by reading
Test: `BatchListsTest.aNewBatchIsFoundInAListOfAnyOrder`

The search for a batch whose creation got no reply stopped at the first old entry. It now stops only after 20 old entries of a list whose dates have fallen and never risen. The test needs the new code, and no whole cluster was tried. No tester has tried this.

The same tester suspected a provider that refuses every batch with `token_limit_exceeded`. That cannot be told from a queue that others have filled. The job tries until its last safe moment, and then buys each input once, live (`DeadlinesTest.aQueueThatNeverHasRoomCostsOnlyTheDiscount`).
