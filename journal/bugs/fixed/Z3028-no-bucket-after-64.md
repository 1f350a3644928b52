# Z3028. After 64 bucket names, a node can use no new bucket
Status: fixed
Found by: an independent tester (a model), on connectors and files
Test: `ManyBucketsTest.aNewBucketFollowsHundredsOfOthers`

Each bucket had connections of its own, which were never freed, so their number was capped. They are now shared, as for Z3025, and the cap is gone. No tester has tried the fix.
