# Z3048. A resumed job draws its sample anew, and buys its answers again
Status: open
Found by: an independent tester (a model), on the operator's tools
Test: `RestoredStoreTest.aJobSamplesItsRowsAsBefore`

A job on `TABLESAMPLE BERNOULLI (5)` was cancelled at 423 answers, and bought 477 more for 491 rows. `WHERE random() < 0.05` did the same, and `REPEATABLE` did not. Each run draws its open pieces anew, and after a restore all of them.

No fix was tried. A job could fix a seed at `SUBMIT`, and draw by each row's origin. That changes plans, so unfinished jobs must go on without one.
