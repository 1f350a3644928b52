# Z1240. A proxy after another draws the same sample, and breaks its promise
Status: fixed
Found by: an independent tester (a model), on the proxy after another call
Test: `EverydayProxyTest.aPromiseCoversTheRowsThatAnEarlierProxyLetsThroughWrongly`

**How it showed.** After an `ai_filter` with a proxy, an `ai_classify` with `agreement => 0.98` differed from the model on 3.7% of 12,358 rows. Its audit found no error.

**Cause.** Every new question had the seed 0, so both calls drew nearly the same rows. The model answers a call's sample, so the rows that the filter's proxy passed wrongly were mostly missing from the second call's calibration and audit.

**Fix.** A call's seed also counts the calls that decide its rows. The seeds of other calls are unchanged, so unfinished jobs keep their samples.
