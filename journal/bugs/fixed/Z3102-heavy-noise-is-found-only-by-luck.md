# Z3102. Calls often stay at a crawl when a gateway refuses half of them at random
Status: fixed
Found by: a developer (a model), when the simulation's draws moved
Test: `RateTest.mostlyRefusingAtAnyRateDoesNotStopIt`, `RateTest.theRateReturnsUnderHeavyNoiseAndThenFindsARealLimit`

The simulation runs the real catalog, and each request to the store draws from its one source of chance. After the catalog's head got a second key, three cases of [Z192](Z192-mostly-refused-crawls.md) failed. They had passed by luck.

**Causes.** `HeavyNoise` judged once, by 40 requests, and then started over at a crawl. Owners brake at the first refusals, so a trial could also begin at a rate too low to be cut to a quarter. And the cuts went on until no sample came.

**Fix.** A sample whose share is still high grows to 400 requests. A trial starts from the rate that was sent before the refusals, and holds an eighth of that.

| seeds of 20 that stay slow | 70% of 500 a second | 50% of 50 | 60% of 10 |
|---|---|---|---|
| before | 3 | 4 | 10 |
| the larger sample | 1 | 3 | 10 |
| that and the floor | 1 | 2 | 9 |
| that and the earlier rate | 1 | 1 | 1 |
| all three | 0 | 0 | 0 |

**Cost.** Real limits of 5 a second or more are found as before. Lower ones are found less often: see [Z3103](Z3103-tiny-limit-is-taken-for-noise.md). It was not tried on real processes.
