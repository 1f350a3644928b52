# J8. A cancelled job goes on holding its table

Status: fixed
Found by: an independent tester (a model), on jobs and schedules
Test: `JobGuardsTest.theCommitThatCancelsAJobReleasesItsClaim`

Only the holder released the job's claim, so with that coordinator frozen, writers failed for 15 minutes after `CANCEL JOB`. A
deposed run also released its successor's.

`JobEntry.stop` now releases it in the commit that stops the job, whoever makes that. A run releases it only while it holds the
job.
