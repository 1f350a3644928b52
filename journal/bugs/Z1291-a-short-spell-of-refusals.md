# Z1291. A short spell of billed refusals at a pool's gateway fails good rows
Status: open
Found by: a developer (a model), fixing Z1290
Test: `PoolTest.aGatewayThatRefusesEverythingForASecondFailsNoRow`

A gateway's billed failures go to another only once it has failed a probe, which takes two or three round trips. If it refuses everything and recovers sooner, its next value makes those failures count, though another gateway would answer the rows.

By the code, they also count if it goes down or is dropped before its probe returns, if no other gateway works just then, or if it refuses only some of the requests that another would answer.

To the worker, these rows look like a run of bad ones. Only asking another gateway about a row tells them apart, and that buys a billed failure twice, against the promise that it is bought once.
Asking about one row of each long run would cost little, but needs that promise to be eased. No fix was tried.
