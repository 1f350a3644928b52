# Z6303. A job with refused rows and a fallback gateway never ended
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

Once, after workers were lost, a job with refused rows and a fallback gateway never ended, and each `ALTER GATEWAY` waited 90 s and was not confirmed.

**Cause.** Not traced. One permit that is never given back would explain both the job (Z6303) and the unconfirmed quota (Z6302).

No fix has been tried.
