# Z3103. A gateway's real limit of one or two requests a second gets too little back-off
Status: fixed
Found by: a developer (a model), on measuring the fix of Z3102
Test: `RateTest.aRealLimitOfOneRequestASecondIsFound`, `NoiseOrLimitTest.aLimitIsFoundWhateverCameBefore`

With a quota of 20 and a real limit of 1, the simulated gateway refused 67% to 95% of requests.

**Causes.** A braking owner sends one or two requests a second, so no second had the four refusals that count as heavy, and they were learned as noise. And a second whose only request was refused counted as a shut gateway, after which the rate doubles.

**Fix.** Both counts now run across seconds, and a low rate rests longer between tries at its limit. 2% are refused. [Several owners](Z3600-owners-collide-at-a-tiny-limit.md) and [still lower limits](Z3601-limit-under-one-a-second.md) stay open.

[Noise or a limit](../../noise-or-limit.md) has the design and the figures. No tester has tried the fix.
