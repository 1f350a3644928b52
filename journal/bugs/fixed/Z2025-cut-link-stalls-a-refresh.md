# Z2025. One cut link stalls a refresh job in silence, and then fails it
Status: fixed
Found by: an independent reviewer (a model), on the journal and the tests
Test: `StandstillTest.aSetbackIsTheReasonUntilTheJobGetsFurther`

With packets from one worker to another dropped, the job started over 20 times with no reason shown. Each try had forgotten which worker the last one lost.

`Setbacks` now keeps a worker whose loss made a job start over out of that job's plans for ten minutes, unless there is no other. The job also [says why it stands](../../standstills.md).
The test covers only that reason: the suite cannot cut one link. No tester has tried the fix yet.
