# J6. The keeper takes a job from a live coordinator when the store is slow for all

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `SlowStoreTest.aHolderWhoseReadsAreSlowGoesOnClaimingItsJob`

A holder claimed its jobs only if a read of the catalog that had begun in the last 2.5 s had ended. With slow reads it never did.

It now claims them if a read has ended in that time, however long it took. A holder that has really lost the store is replaced as
soon as before. One whose reads take over about 7 s is still replaced, if the keeper's take under 2.5 s.
