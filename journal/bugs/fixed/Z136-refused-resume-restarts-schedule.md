# Z136. A RESUME JOB that is refused still restarts its schedule
Status: fixed
Found by: an independent tester (a model), checking a record against every promise on S3
Test: `SchedulesTest.aResumeThatIsRefusedLeavesItPaused`

`RESUME JOB` made one commit for the schedule and another for its stopped run, which can be refused. Before the fix the test's schedule was active after 42501.
Both now change in one commit, and so they do for `CANCEL JOB`, which had the same two steps. A schedule whose stopped run cannot go on stays paused until the cause is mended.
