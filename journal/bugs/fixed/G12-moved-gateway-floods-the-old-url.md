# G12. Moving a gateway to a larger service floods the old one
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aGatewayThatMovesToALargerServiceDoesNotFloodTheOldOne`

**How it showed.** One `ALTER GATEWAY` changed the URL and raised the quota from 50 to 450 requests a second. A running job then sent 447 a second to
the old URL.

**Cause.** A running statement keeps its URL, but its permits go by the gateway's name.

**Fix.** Running statements follow the new URL [once its limits are higher](Z271-a-move-fails-running-jobs.md), with the key, headers and other options that go with it. The keeper's allowance names the endpoint that its permits are for, so an owner learns the
new limits and the new URL together. `Gateway.placedAtMillis` says which of two definitions is newer, and it also covers a gateway that is dropped and made anew. Before, the test saw 213 requests in a second at the old URL.

**Not chosen.** An account for each URL would let two names of one service each take the whole quota. Scaling an owner's share down for the old URL is not exact while shares move.

**Cost.** About 300 bytes in each renewal of a lease. A job can now have answers from both URLs, as the stored answers always could.
