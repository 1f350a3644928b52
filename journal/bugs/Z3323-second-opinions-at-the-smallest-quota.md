# Z3323. Second opinions run at a pool's smallest quota
Status: open
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `PoolTest.refusedRowsDoNotHoldAJobToTheSmallestQuota`

With quotas of 300 a second and 60 a minute, and 60 of 1,200 rows filtered, a job takes 62 s where 0.4.0 took 5 s. It misses a deadline of 40 s.

The fix of [Z1431](fixed/Z1431-a-spell-that-leaves-no-evidence.md) causes it, and stays, since that bug gave wrong NULLs. A bound on the wait would bring them back where they were worst: 494 with quotas of 1,000 and 10. Asking the first gateway again after a pause, and leaving time in a deadline's plan, were not tried.

The test cannot pass while two promises hold. A billed failure counts only once a second gateway agrees, so the 60 rows need 60 requests there, and its quota allows those in no less than a minute. Asking the first gateway again breaks the first promise, and gives wrong NULLs wherever its refusals last. A deadline's plan cannot know the share of refusals in advance.

**Fixed where a third gateway has room.** All second opinions went to the cheapest other gateway, whatever its quota: 67 s in the simulation. Each now goes to the one whose quota can send it soonest, and the job takes under 10 s (`PoolTest.secondOpinionsDoNotQueueAtATinyQuotaBesideALargerOne`, seen to fail). That one may be dearer. Token limits do not enter the choice.
