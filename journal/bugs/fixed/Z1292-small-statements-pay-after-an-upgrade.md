# Z1292. Just after an upgrade, a small statement pays again for stored answers
Status: fixed
Found by: the author of the feature (a model)
Test: `AnswerStoreTest.aSmallStatementFindsAnswersWhileAnEarlierReleasesSegmentsLoad`

After an upgrade from format 2, all stored answers are in segments, which each owner must index until it has [compacted](../../compacted-answers.md) them. A small statement waited 250 ms for a load of many files, and then paid for what it did not find.
Jobs and large statements wait, up to 5 minutes while the load makes progress.

ab2ea7d3 documents the same rule in `docs/cost-control.md`, but for a worker that "takes over shards, or starts with an empty disk", not for every cold start: a worker that kept its disk kept its index.
What is new is that an upgrade drops that index, so a worker with its disk intact paid too.

A worker that finds an old index at its start now has small statements wait for each model's first load, as large ones do. That costs them the load's time, once. A worker that restarts again before it has compacted follows the rule for an empty disk.

The test starts a worker with an old index on 100 segments in a slow store, where a small statement found none of their 200 answers. It does not run the old release.
