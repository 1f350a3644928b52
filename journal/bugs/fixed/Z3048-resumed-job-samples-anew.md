# Z3048. A resumed job draws its sample anew, and buys its answers again
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `RestoredStoreTest.aJobSamplesItsRowsAsBefore`, `RestoredStoreTest.aJobsDrawsAreStillIndependent`

A job on `TABLESAMPLE BERNOULLI (5)` was cancelled at 423 answers, and bought 477 more for 491 rows. `WHERE random() < 0.05` did the same. Each run drew its open pieces anew, and after a restore all of them.

A job now gets a seed when it starts. If its query calls a model, `SeedDraws` turns each `random()` into a hash of that seed and the row's origin. A job that was started without a seed keeps its plan.
The first test was an expected failure before. No tester has tried the fix.

Still open: [Z3503](../Z3503-some-draws-have-no-seed.md).
