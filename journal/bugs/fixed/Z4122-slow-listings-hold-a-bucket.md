# Z4122. Slow listings hold up other reads of their bucket, which ignore a cancel
Status: fixed
Found by: an independent tester (a model), on the fix of [Z2030](Z2030-commits-and-logins-wait-beside-scans.md), which caused it
Test: `ManyBucketsTest.slowListingsHoldUpNoOtherRequestAndCanBeLeft`

Beside 80 listings of 12 s each, a read of one small file took 10 s and not 0.2 s, and outlasted its timeout. The listings held all 64 turns of the bucket's gate.

Listings may now hold only 32, and a statement [can leave](Z3881-metadata-writes-ignore-a-cancel.md) its wait. The cost is that a listing still waits behind 32 slow ones of the same bucket. The test was written with the fix.
