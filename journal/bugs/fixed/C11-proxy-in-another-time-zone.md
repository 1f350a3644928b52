# C11. A proxy is reused, unchecked, in another time zone
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `ProxyTest.itIsCalibratedAgainInAnotherTimeZone`

A proxy's thresholds hold for the rows that it was calibrated on, which its key names by the plan that selects them. The same plan selects other rows in another time zone.

The key now has the zone. Stored proxies name none, so each keeps its weights and is calibrated once more at its next use.
