# Z241. Rows that wait out an unnamed limit are sent again and again, and spend max_model_calls
Status: fixed
Found by: an independent tester (a model), on the fix for Z90
Test: `GoodRowsTest.rowsThatWaitOutALimitAreNotSentMeanwhile`

**How it showed.** 1,000 rows, 50 of them past a limit that the gateway did not name, failed a budget of 2,000 calls. They used to take 1,232. The test's job and query both passed its bound of 1,750 requests.

**Cause.** The fix for [Z90](Z90-errors-for-all-long-texts.md) sent each waiting row again once a second, as after a 503.

**Fix.** They now wait unsent (`LengthOutage`). One probe for the site, as long as the shortest of them, goes after a quarter of the time waited so far, from 2 to 30 s.

**Cost.** The end of a spell is noticed up to 30 s late.
