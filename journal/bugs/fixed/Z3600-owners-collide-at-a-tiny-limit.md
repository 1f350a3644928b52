# Z3600. Several owners collide at a gateway's real limit of a few requests a second
Status: fixed
Found by: a developer (a model), on measuring the fix of Z3103
Test: `NoiseOrLimitTest.severalOwnersKeepToALimitOfOneRequestASecond`, `NoiseOrLimitTest.theQuotaIsUsedAgainOnceATinyLimitLifts`

With a quota of 2,000, four owners and a real limit of 1 a second, the simulated gateway refused about 60% of requests, and half of the limit was used.

**Cause.** Each owner paces its share alone, so their requests fall into the same second at any rate.

**Fix.** After 30 seconds with answers at a backed-off rate under 20 a second, `TinyLimit` gives the gateway one owner, until the rate is back at 200. An outage has no answers, so it moves no shards. In six seeds, 1% to 5% are now refused, at 0.77 to 0.96 requests a second.

**Cost.** Shards move twice for each such spell.
