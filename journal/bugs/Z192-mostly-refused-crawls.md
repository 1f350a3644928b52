# Z192. A job crawls at a gateway that refuses most requests at any rate
Status: open
Found by: a reviewer (a model), as a lead
Test: `RateTest.mostlyRefusingAtAnyRateDoesNotStopIt`, `RateTest.theRateReturnsUnderHeavyNoiseAndThenFindsARealLimit`; for the open part, `RateTest.refusingNineInTenAtAnyRateDoesNotStopIt`

**Fixed** up to 80% of refusals. **Open** beyond.

**How it showed.** A gateway that gave 429, or 503 among answers, to 70% of requests was taken to be over its limit. The simulation ended at 0.7 requests a second of 500.

**Cause.** `Backoff` never took more than 30% for noise, so it kept halving the rate.

**Fix.** `HeavyNoise` compares the refused share of 40 requests or more with that of as many at a quarter of the rate. At a real limit it would fall by over 30 points. If it falls by under 15, it is noise: the rate doubles each second, and the owners stop braking,
which by arithmetic would hold them to about a tenth. That ends once the share rises, or the refusals stop. With 35% to 70% refused, the simulation uses 97% of the quota or more, and its figures for real limits are as before.

**Cost.** Such a gateway is sent the whole quota, though it refuses most. The evidence comes slowly at a crawl: on real processes, with 65% refused, the rate was back after 90 s.

**Why the rest stays open.** A share within a fifth of the noise counts as noise. Beyond 80% that would cover a gateway that refuses everything, which must be left alone. A narrower test was not tried.

**A stated limit.** [The promises](../../docs/reference/promises.md) now give what is open here as a limit, with its reason. Its test stays, as an expected failure.

**Tried since.** A gateway counted as shut only after 100 refusals with no answer, and as noisy if a quarter of the rate did not double its share of answers. The test had 0.6 requests a second. A floor of an eighth of the rate during the trial gave 0.6 too, perhaps since the owners brake before the leader has a sample. Both were undone.
