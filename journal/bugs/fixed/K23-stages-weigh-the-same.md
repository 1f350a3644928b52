# K23. A job's progress gives each calling stage the same weight

Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `StagedPlansTest.aStageCountsInTheProgressByItsCalls`

A job that asked about 1,000 names and then 60,000 tickets showed half done before any ticket had an answer.

The plan now carries each call site's estimate, and a stage weighs by its share of them. The progress is as good as those
estimates.
