# G12. Moving a gateway to a larger service floods the old one
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aGatewayThatMovesToALargerServiceDoesNotFloodTheOldOne`

**How it showed.** One `ALTER GATEWAY` changed the URL and raised the quota from 50 to 450 requests a second. A running job then sent 447 a second to
the old URL.

**Cause.** A running statement keeps its URL, but its permits go by the gateway's name.

**A fix would** have running statements follow the new URL, or hold an old URL to the last quota that it had. None has been tried.
