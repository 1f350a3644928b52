# Z5272. Replies that wait for a gateway's name are bought again after a cancel
Status: open
Found by: an independent tester (a model), on the fix of Z5105
Test: `OddGatewaysTest.repliesThatWereHeldBackAtACancelAreNotBoughtAgain`

While probes [learn a gateway's own name for a model](../what-a-reply-means.md#names), a worker holds the rows' replies back. A cancel or a timeout drops them, though they are paid for, and the next statement buys them again.
With probes that took 8 s and a timeout of 3 s, 200 rows took 400 requests. 0.5.0 held no replies. Declaring `served_as` avoids it, since nothing is held then.

No fix was tried. The replies cannot be stored before their writer is known, and no probe may be sent for a cancelled statement. They would have to outlive it, until another statement's probes have decided.
