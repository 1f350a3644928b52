# Z3680. An urgent job waits for another's batches that are not sent, or that it cannot use
Status: fixed
Found by: an independent tester (a model), on the fixes of calls and batches
Test: `DeadlinesTest.anUrgentJobWaitsForNoUnsentBatchOfALaterOne`, `DeadlinesTest.aJobCountsOnNoAnswersThatAreTooOldForIt`

This covers Z3681. The first fix of [Z2023](../Z2023-jobs-share-no-open-batches.md) counted on any batch of the model. An urgent job so waited behind a backfill's queue, and was late. Under a short `cache_ttl` a job waited for answers that were dated too early for it, and then bought all live.

A job now counts on an unsent batch only if that is due about as soon as its own, and only on answers that are fresh enough. No release had the bug, and no tester has tried the mend.
