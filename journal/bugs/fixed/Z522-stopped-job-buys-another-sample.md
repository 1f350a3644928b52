# Z522. A job with `agreement` that stops while it learns buys another sample
Status: fixed
Found by: an independent tester (a model), checking a record against every promise
Test: `ProxySamplesTest.aJobThatStoppedWhileItLearnedUsesTheSampleThatItPaidFor`

A failure should cost a job only its open pieces, and `RESUME JOB` should go on from what was paid for. A job over 200,000 rows with `agreement => 0.95` made 24,699 requests with no fault. It made 40,666 when its coordinator was killed at 9,000 and at 18,000 requests, and 40,808 when it was cancelled and resumed at those points. Each stop lost nearly all that had been paid. Learning is most of such a job's bill, up to 120,000 calls. The new sample's texts are other ones, so a check for repeated requests does not see it.

A budget that is smaller than the sample does the same, and the test stops its job that way, since it needs no timing. In one run, the job paid for 4,323 texts and used the answers of 3,665. By the code, a daily limit does the same too.

Cause, by the finder: `StatementProxies.obtain` calls `Sample.draw`, which uses `random()` and `ThreadLocalRandom`, anew in each run. Only the finished proxy and the audit's texts are kept. The earlier sample's answers stay stored, but the proxy then answers those rows.

**Fix.** A row's draw is a hash of its place and a seed, which the job keeps. Where rows have no place, the job keeps the sample itself. See [Preliminary steps](../../preliminary-steps.md).
