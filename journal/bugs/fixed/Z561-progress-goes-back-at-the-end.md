# Z561. A job's progress and calls go back if it ends soon after a takeover
Status: fixed
Found by: an independent tester (a model), on earlier fixes
Test: `JobEndingsTest.shownFiguresStayWhenTheJobEndsSoonAfterATakeover`

A job's holder was cut off from the store, and the job was cancelled once the other coordinator had taken it over. In one session, `system.jobs` went from 0.335 and 3,890 calls to 0.212 and 2,281. It showed in 2 of 2 runs.
The calls came back after the cut healed, but the progress did not. A job that was left to commit went once from 7,680 calls to 7,651, while the gateway had 8,000. A job that fails was not tried. The test shows the progress without a cluster.

The fix of Z510 covers only running jobs: `JobReports` applies `noLessThanShown` only if `job.isRunning()`, and what was shown is never saved. So the step back has moved from the takeover to the job's end. The finder suggested no fix.

**Fix.** `JobReports` keeps what it has shown of a job after that ends, for as long as the job is listed. Figures that were never saved are still known only to the coordinator that showed them.
