# Z3640. While the store takes no write, a coordinator that has left stops all reads
Status: fixed
Found by: an independent tester (a model), on the fix of K28
Test: `LostCoordinatorTest.oneThatWasStoppedHoldsUpNoReadOfAStoreThatTakesNoWrite`

A regression, in no release. A read settles a lost coordinator's commit by a write, and a MinIO with half its nodes down answers writes with 503.

**Fix.** A coordinator that stops with no session left tells the others, and they settle nothing for it. The test was written with the fix.

After a kill, reads still wait or fail until the store takes a write. That is the cost of [K28](K28-unknown-commit-stays-unsettled.md): no reader can know otherwise that the dead coordinator's commit will not land.
