# Z5513. `batch_name` outlives a change of the model's `name`
Status: fixed
Found by: an independent tester (a model), on the providers' rules for batches, before their release
Test: `ProviderRulesTest.aNewNameLeavesNoBatchNameOfTheOldModel`, `BatchRaceTest.aBatchSaysNothingOfTheNameInLiveReplies`

After `ALTER MODEL m SET (name = 'newer')`, a job still sent its batches to the old `batch_name`. All 60 of the old deployment's answers were stored as the new model's.
Such a change is now refused unless it states `batch_name`, and while a gateway of the pool has one of its own.

A batch's replies under `batch_name` also replaced the name that was learned from live replies, and the next live query failed with 39000. A batch now teaches a worker only about later batches.
