# Z270. Under `tokens_per_minute`, a statement sends at five times the pace and then stops the whole gateway
Status: fixed
Found by: an independent tester (a model), on the fix for G14
Test: `SpareTokensTest.thePaceStaysEvenWhenTheFirstRequestsHoldThem`

**How it showed.** After a job's first answers, its requests left at up to five times the pace, and then none left for 12 to 40 s. The test, too, found seconds far from the even 10 requests.

**Cause.** [G14](G14-dense-texts-pass-the-token-limit.md) inflated the first requests' tokens. `TokenForecast` learned from them that requests come to a quarter of their estimate, and the pacer later booked the difference as a debt.

**Fix.** The spare tokens go to `tryAcquire` apart from the estimate. Only the minute's window sees them.
