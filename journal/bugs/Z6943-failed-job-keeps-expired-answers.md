# Z6943. A failed job keeps every model's expired answers
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `JobEndingsTest.aFailedJobThatCallsNoModelKeepsNoExpiredAnswer`

Any failed job, even one with no model call, stops a lowered `cache_ttl` from deleting old answers. Drop the job.

**Cause.** `JobEntry.answerLifetimes` spares every model for the oldest unfinished job, whatever that calls.

No fix has been tried.
