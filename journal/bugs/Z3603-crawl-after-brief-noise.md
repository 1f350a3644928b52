# Z3603. After a few seconds of random refusals, calls sometimes crawl at one a second
Status: open
Found by: an independent tester (a model), on comparing the back-off with 0.4.0
Test: `NoiseOrLimitTest.briefNoiseLeavesNoLongCrawl`

With a quota of 20 a second, 4 of 90 simulated runs send under 30 requests in the 30 s after the refusals end. One real run still crawled after 45 s. The tester saw 0.4.0 crawl too.

This is what remains of [Z3724](Z3724-silence-after-brief-noise.md). The cause was not traced, and no fix was tried.
