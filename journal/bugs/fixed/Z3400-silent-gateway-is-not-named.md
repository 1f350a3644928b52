# Z3400. A gateway that answers nothing is not named, and is sent the full quota
Status: fixed
Found by: an independent tester (a model), on faults
Test: `WaitsTest.aJobNamesAGatewayThatAnswersNothingAndAQueryOutwaitsIt`, `BreakerTest.openRequestsSpeakAgainstQuickFailuresAndNotAgainstTimeouts`

A job gave no reason for over six minutes, blamed the quota, and sent 38,000 requests that timed out. Only failed probes gave a reason, and rows went on until three quarters of all that was sent had failed, which takes four timeouts.

`waiting_for` now names a gateway that has left 8 of a worker's requests unanswered for 15 s, and for three times its usual delay. That fails no query, and a very slow model's first replies can cause it too. Timeouts are compared only with requests that are as old, so rows stop soon after the first. The tests were not run on the old code. No tester has tried this.
