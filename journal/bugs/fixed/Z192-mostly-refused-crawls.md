# Z192. A job crawls at a gateway that refuses most requests at any rate
Status: fixed
Found by: a reviewer (a model), as a lead
Test: `RateTest.refusingNineInTenAtAnyRateDoesNotStopIt`, `NoiseOrLimitTest.noiseLeavesMuchOfTheQuotaInUse`

**How it showed.** A gateway that gave 429, or 503 among answers, to most requests was taken to be over its limit. The simulation ended at 0.7 requests a second of 500.

**Cause.** `Backoff` kept halving the rate. A first fix compared the refused share at two rates, but only up to 80%, and the owners' braking starved its sample.

**Fix.** The trial now sets the rate itself, with the brakes off, and compares odds. On real processes, with 90% refused, a job was back at its 200 requests a second after about 30 s.

[Noise or a limit](../../noise-or-limit.md) has the design and the figures. No tester has tried the fix.
