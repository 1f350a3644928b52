# Z6202. The last step never runs while a step above it outlasts a tick
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline; for a step that follows both a job and its follower (Z6026), by a reviewer (a model)
Test: `PipelineOrderTest.everyStepRunsInTheEndHoweverRunsOverlap`, `PipelineOrderTest.aScheduleWhoseRunsLeaveNoGapStarvesNoFollower`

With a load each minute and a slower enrichment, four loads and three enrichments gave no export, and no notice.

The step that had been ready longer went first, but readiness was dated by the latest commit above, so the middle step always won. A step now [gives way to each job above it only once](../../pipelines.md#what-starts-a-step).

The cost is that such an export follows every second enrichment, and that a start also writes the schedules of the steps that it passes.
