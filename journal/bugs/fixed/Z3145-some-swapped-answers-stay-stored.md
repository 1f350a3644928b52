# Z3145. Some swapped answers stay stored after a check of packs fails
Status: fixed
Found by: a reviewer (a model), on the records of fixes
Test: `DoubtfulAnswersTest.everyAnswerOfAFailedCheckIsTakenBack`

The fix of [Z2011](Z2011-swapped-answers-stay-stored.md) took back only what a worker remembered: its latest 20,000 packed answers, and none of a batch.

Each packed answer, live or batched, is now stored with its check's id, in 17 unused bits of its date. A check that fails leaves a note in each shard, and readers look for that note once in 10 s for each id. The list in memory is gone. The test replaces a unit test of that list, and was not run on the old code.

A verdict on all of a question's packed answers was dropped unbuilt: a noisy model's check can fail by chance, and would void every worker's answers. So answers of checks that never failed stay, as do those of 0.4.0, which have no id. A view's earlier refreshes keep theirs on purpose ([Z3322](Z3322-failed-check-erases-a-views-answers.md)).

**Cost.** All sound answers of the failed check are bought again too. No tester has tried this.
