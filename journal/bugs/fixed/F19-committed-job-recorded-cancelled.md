# F19. A job that committed is recorded as cancelled

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `JobGuardsTest.aRunThatLearnsLateOfItsOwnCommitEndsAsFinished`

The reply to the job's commit was lost. When the store came back, the run saw that it no longer held the job, and ended as
cancelled.

A run that ends with an error now looks whether the job was committed from its own epoch, and if so ends as finished.
