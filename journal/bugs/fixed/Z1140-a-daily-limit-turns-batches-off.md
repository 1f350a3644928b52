# Z1140. Any daily limit turns a job's batches off
Status: fixed
Found by: the author of the feature (a model)
Test: `DeadlinesTest.aDailyLimitWithRoomKeepsTheDiscount`, `DeadlinesTest.theBatchesAndLiveCallsOfTwoJobsKeepWithinOneDailyLimit`, `DeadlinesTest.liveCallsSpendOnlyWhatOpenBatchesLeaveOfADailyLimit`

Only a coordinator could reserve against a limit, for seconds at a time. So a job under one, however high, paid the live price.

Each job's open batches now have one reservation in the catalog. It names the user and group, and not a day or a role, so it holds across midnight and a change of roles.
Batches reserve at most half of what is left, or a night's job would lock its owner's analysts out for hours. A live statement does not wait for that money: it fails, and says why.
