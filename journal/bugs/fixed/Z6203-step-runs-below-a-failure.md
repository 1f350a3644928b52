# Z6203. A step runs below a failed one, and exports old figures under today's date
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `PipelineOrderTest.noStepRunsBelowAFailureAtAnyDistance`, `PipelineSimulationTest`

The second night's load failed while the first night's export had yet to run. The export then ran, with the new date.

A step looked for failures only in the jobs that it names. It now waits while the latest run of any job above it has failed or was cancelled. After the repair it also waits for the steps in between, where it used to go first.

The cost is that `RUN JOB` on a middle step no longer leads to the steps below while a job above has failed. It warns of them.
