# Z3420. A pool's job never ends if a gateway gives errors for many rows in a row
Status: fixed
Found by: an independent tester (a model), on pools and deadlines
Test: `PoolTest.aLongRunOfRowsThatGetErrorsIsNoSilence`

This covers Z3424. A gateway that got only rows which it answers with 400, as second opinions or in a second night's retries, had 133,713 requests for 1,000 rows, and the job gave no reason.

After 3 s without a value it passed for silent, and was passed over. That cleared the evidence against its rows, and all began again once a probe brought it back. Any reply now breaks the silence, but a rate limit or a timeout. A gateway that fails everything is still found by its probes.

The test was seen to fail only once its errors took a second, so that requests were always open. The finder's two jobs now commit, in 69 and 65 s, with up to 14 tries for a row. No tester has tried this.
