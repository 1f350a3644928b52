# Z331. A job of the earlier release whose staging table was dropped fails for good after one race

Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `JobEndingsTest.aJobOfTheEarlierReleaseLearnsWhatItsDroppedSourceLastHeld`

The job ended with 40001 at each `RESUME`, though its source was only dropped. A drop now notes the table's last version in the pins of the jobs that use it, but the earlier release
did not, so the source counted as changed. The test waited in vain for that note.

A coordinator now finds those versions in the log, in the background when it starts and before each collection. It reads the log only if such a job lacks one.

The log is kept for a day. Of a table that was dropped earlier, nothing says whether it had changed, so that job still fails with 40001 rather than guess, and only if it loses a race.
