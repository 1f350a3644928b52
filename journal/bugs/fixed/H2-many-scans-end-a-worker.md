# H2. A statement with many scans ends a worker
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `OperatorMemoryTest.aUnionOfManyScans`, `ManyScansTest`

**How it showed.** A `UNION ALL` of 100 scans of a text column ended a worker of 1 GB, and was then replayed on the next. It was found a second time
as Q2.

**Cause.** `MemoryPool.tryAdmit` admits a statement that is alone whatever its minimum, and all its scans open their readers at once.

**Before the fix** the test found `OutOfMemoryError` in the worker's log.

**Fix.** If a statement's minimums on a node pass 35% of the pool, they are not set aside. It is admitted with 10%, its operators count what they really
use, and its scans start parked and take turns (`ScanTurns`). If what it really uses passes 125% of the pool, it fails with 53200. A lone statement can
no longer add tasks without end, and a stage whose scan has not begun gets no more of them.

Turns alone would deadlock: a scan on a join's left side would hold its turn while the right side waits for one. So the coordinator gives all nodes one
order (`ScanOrder`) in which no scan waits for a later one. The inputs of shared fragments and recursions have no such place. They take no turn, and rely
on parking. `ManyScansTest` was written with the fix, to try each of these shapes.

A turn lasts until the task's rows are sent. If it ended with the scan, each of 400 small arms under an idle cursor would leave a page waiting.

**Considered and dropped.** Letting any scan that is held up park for any other needs no order, but under a slow reader every arm begins and keeps a
page, and each page costs reading its split again from the start.

**Cost.** A statement with more than five large scans on a node of 1 GB reads five at a time. A union whose arms each call a model waits for one group's
last answers before the next group starts. `Assignment` has a new field.

**A test that changed.** `MemoryPoolTest.aStatementAloneIsAdmittedWhateverItsSize` asserted the cause: that a lone statement gets 90% of the pool twice.
It now asserts that the second request is refused.
