# Z2031. On S3, nodes stay ready while the head is lost
Status: fixed
Found by: an independent reviewer (a model), in what the journal admits
Test: `WritePriorityTest.aCheckOfTheStoreFailsForAsLongAsTheHeadThatAReadMissedIsGone`

Since [Z1434](Z1434-commits-stall-on-a-busy-store.md), a probe of a remote store reads only the first entry, so that it holds up no commit. `/ready` so gave 200 while every statement failed.

Once a read of the catalog has had a clear refusal, the probe now repeats that read until it succeeds. A healthy node's probe costs what it did.
Workers on S3 do not read the catalog, and stay ready. The test was written after the fix.
