# Z6036. A cancel drops paid replies that wait for a check
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `FusedRequestsTest.repliesThatWaitForTheGatewaysNameAtACancelAreNotBoughtAgain`, for fused replies

A cancel drops paid replies that are waiting for a check, if they are packed or fused or wait for a context's size.

**Cause.** Only plain replies are kept for their check after their statement has ended.

No fix has been tried.
