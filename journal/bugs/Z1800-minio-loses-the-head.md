# Z1800. A killed coordinator can make MinIO lose the catalog's head
Status: open
Found by: a working night on 64 machines
Test: `LogSafetyTest.aHeadThatTheStoreLostIsWrittenAgainByANodeThatKnewIt`

**How it showed.** The leader was killed while it raised the head to entry 285. From 21 s later, every statement and login failed with 58P01: `catalog/head` does not exist. That lasted until it was mended by hand, three minutes later.

**Cause.** The store was MinIO 2025-01-20 on 16 busy machines, with a parity of 2. All 16 drives had changed the object's folder in the second of the kill, and 13 were left without its `xl.meta`, old or new.
So MinIO seems to undo an overwrite whose client has gone by removing the object. That is inferred from the drives, and was not repeated. Every drive listed entry 285.

The head is overwritten at every commit, and promise 9 makes its absence an error. So one lost object stops the cluster. Other keys that are overwritten may be lost in the same way; that was not looked into.
On S3, readiness probes have not read the head since [Z1434](Z1434-commits-stall-on-a-busy-store.md), so they do not notice its loss.

**A way round it.** [Write a new head](../../docs/operate/storage.md#a-lost-head). The coordinators then started, the job resumed, and the table counted its 10 billion rows and 280 fed ones. That log had not been pruned.

**A possible fix,** not tried. Keep the head under two keys, overwritten in turn, so that one always survives. The test asks only that a live node put back what it knew.
