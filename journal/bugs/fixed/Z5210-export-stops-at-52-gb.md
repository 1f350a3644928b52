# Z5210. An export to S3 cannot pass 52 GB
Status: fixed
Found by: an independent reviewer (a model), by reading S3's documents beside the code
Test: `S3StoreTest.theMostPartsThatS3TakesHoldFiveTerabytes`, `S3StoreTest.partsGrowWithoutGrowingTheHeap`

Every part of an upload had 5 MiB, and S3 takes 10,000 parts.

**Fix.** Parts double after each thousand, so 10,000 hold 5.3 TB. The last would have 2.5 GiB, which no heap should hold for one statement, so all of a part but its last 5 MiB
waits in a scratch file. A request's timeout grows with its part. Objects under 5 GB, which include all the store's own files, are sent as before.

Once, by hand, the real client sent 56 GB in 3,461 parts, from a heap of 64 MB, to a server that counted and discarded them. No real store has taken an export that large.

**Cost.** A store that demands parts of one size, as Cloudflare's R2 is said to, would now fail at 5 GB and not at 52. We have not run on one.
