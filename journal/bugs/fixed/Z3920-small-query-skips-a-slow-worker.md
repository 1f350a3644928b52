# Z3920. A small query pays again for answers that only a slow worker can give
Status: fixed
Found by: a reviewer (a model), on the manual
Test: `SlowOwnerTest.aSmallQueryDoesNotBuyWhatASlowWorkerHasJustBought`

After a worker is found slow, the new owners of its shards ask it about each miss, until the store has its answers. A small statement waits 750 ms for that, and then buys the answer. So it pays again for what that worker has open or has not uploaded, where the manual promises one call for equal requests. Each row still gets an answer to its own text, and the newer one is kept. 0.4.0 did the same.

**Fix.** Until the slow worker replies, a new text looks like one that it has bought. So a look-up now waits for it, as a job's always did, unless the user sets `model_hedging = 'eager'`. After 3 s without a reply, its replicas are adopted.
The shorter wait for a peer's open request, 20 s against two minutes, was the same mistake, and is now for eager queries too. [What the fix cost](../../answers-from-their-owner.md).

Two tests of `SlowOwnerTest` demanded the short wait. They keep their limits, and now run eager queries.
