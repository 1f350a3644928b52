# C14. A 503 with `Retry-After: 3600` stalls small statements
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.aLongRetryAfterOfA503EndsOnceTheGatewayTakesRequestsAgain`

A row that got a 503 with a long `Retry-After` rested for all of it, up to 120 s, though the gateway was back. Every long rest now ends as that after a 429 does: after 5 s, only until a later request or
a probe is answered. That costs a probe. See [the shared design](C2-nulls-behind-a-cache.md).
