# Z3920. A small query pays again for answers that only a slow worker can give
Status: open
Found by: a reviewer (a model), on the manual
Test: `SlowOwnerTest.aSmallQueryDoesNotBuyWhatASlowWorkerHasJustBought`

After a worker is found slow, the new owners of its shards ask it about each miss, until the store has its answers. A small statement waits 750 ms for that, and then buys the answer. So it pays again for what that worker has open or has not uploaded, where the manual promises one call for equal requests. Each row still gets an answer to its own text, and the newer one is kept. 0.4.0 did the same.

No fix was tried. Until the slow worker replies, a new text looks like one that it has bought. Waiting would hold every small query for as long as that worker lags, which `aNewQueryDoesNotWaitForASlowWorkerThatIsSecondsBehind` forbids. Having its replicas adopted would save the finished answers, but not the open requests.
