# Z3801. A job with a LIMIT buys its random answers again after a restart
Status: fixed
Found by: an independent tester (a model), on LIMIT
Test: `ResumedRandomAnswersTest.aLimitOverExists`

A job whose LIMIT stops calls may run [with no stages](../K29-some-jobs-redo-all.md). Its random answers then have no row to be keyed by, and belong to the run. Three jobs bought about 440 each again.

**Fixed in 0.5.0.** New jobs may [list their candidates first](Z3580-random-answers-of-jobs-under-a-limit.md), which keys them by row. In the finder's script, groups, a window and `EXCEPT` now buy nothing again.

**Left then.** `EXISTS` keeps its streaming plan, which is within the LIMIT's bound, and bought 487 again. Jobs of 0.4.0 keep all their plans. A fix would prefer candidates for a job's random answers. It was not tried.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), a streaming plan has keys too.
