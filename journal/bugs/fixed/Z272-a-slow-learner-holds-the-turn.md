# Z272. A learner on a slow gateway stops every other `agreement` statement on its coordinator
Status: fixed
Found by: an independent tester (a model), on the fix for C5
Test: `LimitsInUseTest.aJobThatWaitsForItsGatewayKeepsNobodyFromLearningAProxy`

[C5](C5-waiting-job-blocks-proxies.md) let a statement pass only a learner that had no answer for 3 s. One that got an answer every second kept its turn for an hour, and the test's query made no call in 12 s.

A learner can now also be passed once its round would take over 30 s more at its pace so far. So beside any long learner, a second one gets the smaller sample in place of a wait.
