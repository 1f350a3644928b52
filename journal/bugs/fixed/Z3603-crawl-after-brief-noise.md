# Z3603. After a few seconds of random refusals, calls sometimes crawl at one a second
Status: fixed
Found by: an independent tester (a model), on comparing the back-off with 0.4.0
Test: `NoiseOrLimitTest.briefNoiseLeavesNoLongCrawl`

With a quota of 20 a second, 4 of 90 simulated runs sent under 30 requests in the 30 s after the refusals ended. One real run still crawled after 45 s. The tester saw 0.4.0 crawl too.

**Cause.** One last refusal at one request a second passed for a failed try at a known limit. `Backoff` rested for 30 s, and then climbed by 0.15% of that rate.

**Fix.** A rest is no longer than the time since the cut before it, so a ceiling earns its rest by holding. That alone left a seed at 55 requests, so the climb's steps also stop shrinking below 6 requests a second.

**Cost.** At a real limit of 1 a second, 3% of simulated requests are refused, and not 2%.
