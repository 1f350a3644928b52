# Z492. After a spell of heavy noise, a gateway's real limit gets no back-off
Status: fixed
Found by: an independent tester (a model), on the fixes of the audit and of calls
Test: `RateTest.aRealLimitThatFollowsHeavyNoiseAtOnceIsFound`, `NoiseOrLimitTest.aLimitIsFoundWhateverCameBefore`

The first fix of [Z192](Z192-mostly-refused-crawls.md) caused this. A gateway refused half of all requests at random, and then had a real limit of half the quota. It went on refusing about 1,400 requests in 10 s.

At one rate the two look the same, and no lower rate was tried again. The rate now dips to a quarter now and then.

[Noise or a limit](../../noise-or-limit.md) has the design and the figures. No tester has tried the fix.
