# Z1800. A killed coordinator can make MinIO lose the catalog's head
Status: fixed
Found by: a working night on 64 machines
Test: `LogSafetyTest.aHeadThatTheStoreLostIsWrittenAgainByANodeThatKnewIt`, `CutWritesTest`, `LostHeadTest`

**How it showed.** The leader was killed while it raised the head to entry 285. From 21 s later, every statement and login failed with 58P01: `catalog/head` does not exist. That lasted until it was mended by hand, three minutes later.

**Cause.** The store was MinIO 2025-01-20 on 16 busy machines, with a parity of 2. All 16 drives had changed the object's folder in the second of the kill, and 13 were left without its `xl.meta`, old or new.
So MinIO seems to undo an overwrite whose client has gone by removing the object. An independent tester (a model) later repeated that on four processes. Every drive listed entry 285.

The head is overwritten at every commit, and promise 9 makes its absence an error. So one lost object stops the cluster.
A head that was written by hand brought the cluster back: the job resumed, and the table counted its 10 billion rows and 280 fed ones.

**Fix.** The head has [two copies](../../two-heads.md), and a missing one is written again from the other. That page has the options, the runs and the cost.
Other overwritten keys are [Z2000](Z2000-overwrites-lose-other-keys.md).
