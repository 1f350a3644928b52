# Z3601. A gateway's real limit under one request a second is not found
Status: fixed
Found by: a developer (a model), on measuring the fix of Z3103
Test: `NoiseOrLimitTest.aLimitUnderOneRequestASecondIsFound`, `NoiseOrLimitTest.theQuotaIsUsedAgainOnceATinyLimitLifts`

With a quota of 20 a second, a simulated gateway that takes one request in 3 s refused 63% of them. One that takes 20 in any minute refused 93%. It was 80% and 78% before [the trials of noise](../../noise-or-limit.md) were changed.

**Cause.** `Backoff` measures what is accepted in single seconds, so one answer reads as a rate of 1.

**Fix.** `Trickle` counts by the minute. After two minutes that each had 2 to 50 answers and 30% refusals, it rests just under the better one's rate, and then climbs until the next refusal. If as many are still refused it gives up, and waits twice as long for the next trial.
Those two gateways now refuse 3% to 5%.

**Cost.** The first two minutes are as before. Once such a limit lifts, the quota takes up to 150 s to fill again in the test. Heavy noise that leaves as few answers can bring on a useless trial, at a lower rate.

**What failed.** Climbing with each request, or taking 2 requests a second as proof that the limit had lifted, overshot a limit by the minute. The worse of the two minutes can be a split burst, and the better one was too high until answers from before the first refusals were left out.
