# Z2657. An estimate that nothing reads is paid for
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `EstimatesTest.anEstimateThatNothingReadsCostsNothing`

Selecting one of a view's two estimates made 40,395 calls where 405 were needed. Samples grow before unused columns are pruned, so
this one grew for the other estimate. `DropUnreadEstimates` now runs first. It leaves one estimate in each aggregate, since a `GROUP BY` on an answer would otherwise ask about every row.

An independent tester (a model) then found no regression, but did not try the bug's own trigger.
