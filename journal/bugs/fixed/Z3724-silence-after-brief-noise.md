# Z3724. After a few seconds of random refusals, a healthy gateway gets no request for up to 20 s
Status: fixed
Found by: an independent tester (a model), on comparing the back-off with 0.4.0
Test: `NoiseOrLimitTest.briefNoiseLeavesNoLongSilence`

A heavy cut in `Backoff` leaves at least half of what was sent in that second. A refusal can come in a second in which nothing was sent. The rate then fell straight to its floor of one request in 20 s. The tester saw no such gap in 0.4.0, which predates [the trials of noise](../../noise-or-limit.md).

The floor is now 0.5 a second, which is what a request refused within its own second already gave. The cost is that the leader never slows a gateway below that rate.

The simulation missed this because its refusals took no time. With refusals that take 300 ms, all three cases of the test failed, with up to 17 silent seconds in a row. The worst of the 90 runs now has one.

No tester has tried the fix, and the tester's script was not rerun on a real cluster. The crawl in the same report was fixed later, as [Z3603](Z3603-crawl-after-brief-noise.md).
