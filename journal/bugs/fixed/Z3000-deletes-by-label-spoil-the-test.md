# Z3000. Deletes by a view's own labels hide its proxy's errors from the test
Status: fixed
Found by: an independent tester (a model), on long runs and proxies
Test: `ProxySamplesTest.aViewIsTestedOnAnotherSampleOnceRowsAreDeletedByItsOwnLabels`

After what a view called spam was deleted twice, it agreed with the model on 93% of its rows, where it promised 95%. The view shows the model's own labels for
its calibration rows. So the delete removed just the sample's errors, and left all others. Each refresh tested the proxy on that same sample.

A view now records which texts of the sample are right only for that reason. Once one is gone, it changes to a sample whose answers it never shows, and keeps that.
So does a view of an earlier release, or of over 2 million rows, at its first change. That costs one calibration sample, and one more scan when the view is made.

Changing at the first refresh in any case would charge a sample for one added row. Showing the proxy's labels for the sample would change existing views' labels for the worse.

An independent tester (a model) then found no regression, but did not try the bug's own trigger.
