# Z134. A REFRESH job that meets another refresh fails, and can never be resumed
Status: fixed
Found by: an independent tester (a model), checking a record against every promise on S3
Test: `MaterializedViewsTest.aJobsRefreshThatLosesToAnotherGoesOn`

The conflict between two refreshes named no table, so the job did not move to a later snapshot, and `RESUME` went back to the same one. Before the fix the test's job failed with 40001.

The conflict now names the view, and keeps that through `Transaction.replay`. That alone would loop if the other refresh wrote no file, so a job also moves when only the view's record of pieces has changed.
It costs the pieces that the job does again, from stored answers.
