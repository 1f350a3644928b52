# Z1411. Requests to one slow worker cut the leader's links to all
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`
Test: `RpcServerTest.requestsThatExpireDoNotPileUpForAPeerThatHasStoppedReading`

A request between nodes went to its socket however full that was, and stayed there after it had expired. Workers whose requests to a slow one timed out repeated them through the leader.
The leader's 150 MB of native memory ran out, and its links to the sound workers were closed as they next needed a buffer.

Requests and responses now wait on the heap while their link has a megabyte unsent, and a request that expires there is dropped.
