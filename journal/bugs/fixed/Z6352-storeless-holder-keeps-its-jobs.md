# Z6352. On S3, a job is not taken over when its coordinator alone loses the store
Status: fixed
Found by: an independent tester (a model), on commits through the leader
Test: `RemoteStoreTest.aHolderThatAloneLosesTheStoreClaimsNoJobThoughItReadsThroughItsLeader`

The job waited for "the store" for as long as its coordinator's own outage lasted.

**Cause.** A holder claimed its jobs while its reads of the catalog were answered. Since 0.6.0, the leader answers those.

**Fix.** Claims and takeovers go by the store's own answers to that process. While any job runs, a coordinator that has had none for a second asks for one.

**Cost.** One GET a second from each follower, while a job runs.
