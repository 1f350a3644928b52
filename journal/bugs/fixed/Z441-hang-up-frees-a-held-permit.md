# Z441. With two workers, a stall of 8 s behind a proxy still passes the quota
Status: fixed
Found by: an independent tester (a model), on the fix of S12
Test: `ConnectionsTest.aHeldRequestThatIsAbortedHasNotArrived`

The stalled owner stood down, and hung up on the requests that the new owner took over. That counted as their arrival, as it did in the test, though a proxy still delivers what it has read. A second had up to 31 requests of 20.

A request that the proxy may hold is now hung up on only once the gateway has said "100 Continue", or after 30 s. Hanging up at once and keeping the permit for 30 s was dropped unbuilt: any cancel would then leave requests that never arrive, and 16 of those stop an owner.
It costs a cancel one round trip before its connections close.
