# Z6026. A step behind a job and its follower never runs
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline; for a step that follows both a job and its follower (Z6026), by a reviewer (a model)
Test: `PipelineOrderTest.everyStepRunsInTheEndHoweverRunsOverlap`, `PipelineOrderTest.aScheduleWhoseRunsLeaveNoGapStarvesNoFollower`

It shares its cause and its fix with [Z6202](Z6202-last-step-starves.md).
