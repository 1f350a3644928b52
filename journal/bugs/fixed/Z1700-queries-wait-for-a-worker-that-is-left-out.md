# Z1700. Small queries go on waiting for a slow worker after it is left out, and then fail
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`; traced by an independent tester (a model), on 771d52c7
Test: `SlowOwnerTest.aNewQueryDoesNotWaitForASlowWorkerThatIsSecondsBehind`, `SlowOwnerTest.aSlowWorkerIsSentNoOffersAndFewQuestionsWhileItHandsOver`, `SchedulerTest.aSmallQueryLeavesAWorkerThatIsFoundSlow`

Every way of taking work from a slow worker gave it more to do, on a thread that was already seconds behind. Its homes missed their 10 s to hand over, and nearly all the queries that had waited failed with 40001.
New queries waited for its word on each key, and small ones that had tasks on it stayed there.

Now it is asked for little more than the hand-over, and small statements go on without it. [The journal](../../slow-workers.md#a-worker-too-slow-to-hand-over) has the measurements.
