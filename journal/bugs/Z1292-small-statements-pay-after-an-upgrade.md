# Z1292. Just after an upgrade, a small statement pays again for stored answers
Status: open
Found by: the author of the feature (a model)
Test: `AnswerStoreTest.aSmallStatementFindsAnswersWhileAnEarlierReleasesSegmentsLoad`

After an upgrade from format 2, all stored answers are in segments, which each owner must index until it has [compacted](../compacted-answers.md) them. A small statement waits 250 ms for a load of many files, and then pays for what it does not find.
Jobs and large statements wait, up to 5 minutes while the load makes progress.

ab2ea7d3 documents the same rule in `docs/cost-control.md`, but for a worker that "takes over shards, or starts with an empty disk", not for every cold start: a worker that kept its disk kept its index.
What is new is that an upgrade drops that index, so a worker with its disk intact pays too.

The test starts a worker without an index on 100 segments in a slow store, and a small statement finds none of their 200 answers. It does not run the old release. No fix was tried.
