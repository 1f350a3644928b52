# Z701. A claim that is lost is not sent again
Status: fixed
Found by: a reviewer (a model), by reading
Test: `PeerWritersTest.aClaimThatWasLostIsSentAgain`

A worker told each other worker once in which shards it buys. If both the direct call and the detour failed, a worker that had already held its roll call bought the same keys again.
The same followed when a worker gave up on a peer that was only slow, since that one took its claim to be known.

After any failed call, two workers now exchange their claims every second, until that works or one of them leaves.
