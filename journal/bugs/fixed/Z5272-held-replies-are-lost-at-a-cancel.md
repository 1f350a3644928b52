# Z5272. Replies that wait for a gateway's name are bought again after a cancel
Status: fixed
Found by: an independent tester (a model), on the fix of Z5105
Test: `OddGatewaysTest.repliesThatWereHeldBackAtACancelAreNotBoughtAgain`, `afterAnyCancelsOnlyTheModelsRepliesCountAndNoneIsBoughtTwice`

While probes [learn a gateway's own name for a model](../../what-a-reply-means.md#names), a worker holds the rows' replies back. A cancel or a timeout dropped them, though they were paid for.
With probes that took 8 s and a timeout of 3 s, 200 rows took 400 requests.

The worker now keeps up to 8 MB of them for ten minutes, without their texts. A later call with the same key waits for the name in place of a request.
Packed and fused replies are still given up, as a cancel gives up any open request. So are those that wait for the size of a context.
