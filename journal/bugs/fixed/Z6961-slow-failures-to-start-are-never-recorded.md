# Z6961. Of many loads on a bucket that fails slowly, none is recorded as failed
Status: fixed
Found by: an independent tester (a model), trying to break the fix of [Z6200](Z6200-run-that-cannot-start-is-not-told.md)
Test: `SchedulesTest.aPauseForgetsTheTriesBeforeIt`

The time of a start's first failure expired after 30 s, so a step that waited longer for its next turn began afresh each time. It is now kept for as long as the step is due, and the second such try is the failed run.

The test covers the new way to forget that time. None shows the expiry, which took 30 s of the real clock.
