# Z6408. A refresh that is under way undoes OR REPLACE ... WITH NO DATA
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `ReplacedViewsTest.aRefreshUnderWayDoesNotRunAQueryThatWasReplacedWithNoData`

A session's refresh lost the race to a replacement, ran again with the new query, and bought all 41 answers that `KEEP ANSWERS` was meant to spare.

**Cause.** Every conflict was retried. **Fix.** This one fails with 40001, as it does in a job.
