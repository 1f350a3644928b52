# Z2704. Smaller faults of the console
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.aRunThatFailsSaysWhatItSpent`, `ConsoleTest.aRunSaysThatItRolledBackAnEarlierRunsWrite`, `ConsoleTest.aResumedJobsTimeLeavesOutItsPause`, `ConsoleTest.aLateJobSaysSoAndACancelAfterItsEndIsTooLate`

- A failed or stopped statement now shows its cost in the Run box.
- A run counts the writes of earlier runs that it rolls back.
- A job's time is the sum of `system.job_time`, which leaves out the time that it lay cancelled. This test was not seen to fail first.
- A cancel after a job's end says "Too late".
- On a narrow screen the buttons are no longer pinned over the state, and one hidden job is named in the singular. Those two have no test.

No tester has tried the fixes. Still open: [Z3546](../Z3546-job-lacks-failed-row-and-sites.md).
