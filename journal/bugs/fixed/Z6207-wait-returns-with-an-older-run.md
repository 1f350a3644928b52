# Z6207. WAIT FOR JOB returns with an older run
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `PipelineOrderTest.aWaitOutlastsARunThatBeganBeforeTheLatestCommitAboveButNoLaterTick`

If a step was still running when the job above it committed again, the wait ended with that older run, and a script read the earlier figures.

The wait took any running run for the one that it meant. It now follows the runs that are under way down the pipeline, step by step. Waiting until nothing is left to follow was rejected, since it would never end under a job that never rests.
