# Z400. A job of the earlier release loses the version that it reads AS OF, if its model is missing at the upgrade

Status: fixed
Found by: a lead of an independent tester (a model), on upgrades
Test: `JobEndingsTest.aJobOfTheEarlierReleaseGetsAPinForThePastThatItReads`

[Z161](Z161-old-jobs-past-is-not-pinned.md) finds those versions by binding the job. The binding stopped at a dropped model or a revoked privilege, and
so missed any table after it in the text. A collection could then delete the version before the model was made again. In the test, the pin held nothing.

That binding now takes the roles, grants and models of the job's own snapshot, with which it passed at `SUBMIT`. It runs nothing and only
adds to the pin, so each run still needs today's privileges.
