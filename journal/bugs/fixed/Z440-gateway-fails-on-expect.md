# Z440. Through a proxy, a gateway that gives 5xx to `Expect` can no longer be used
Status: fixed
Found by: an independent tester (a model), on the fix of S12
Test: `ConnectionsTest.aGatewayThatIgnoresOrRefusesExpectProvesArrivalByItsReply`

[S12](S12-proxy-stall-passes-the-quota.md)'s fix dropped the header only after 200, 400, 403 or 417. After a 501, a 502 or a reset, probes carried it too, so the outage never ended. In the test the next request failed as well.

Until a request with the header has been answered, any failure but a 429 now drops it. It is tried once more after the first answer without it.
