# Z6960. WAIT FOR JOB returns an old run, though a step above has failed
Status: fixed
Found by: an independent tester (a model), trying to break the fix of [Z6207](Z6207-wait-returns-with-an-older-run.md)
Test: `PipelineOrderTest.aWaitFailsThoughTheFailedRunAboveWasReplacedBeforeItLooked`

A step failed and started again while the waiter's coordinator was paused. The wait counted the replaced run as ended, without asking how. It now looks that run up, and fails with 55000.
