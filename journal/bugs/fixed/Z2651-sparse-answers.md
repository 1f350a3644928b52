# Z2651. An estimate over sparse answers is NULL, or too wide
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `EstimatesTest.aSampleGrowsUntilEnoughRowsHaveAValue`

One ticket in 250 named an amount. Their average, asked for within 5, came back as 12 in [0, 100]. A row counted towards the sample
if it might have a value, and the interval then used only those that had one.

`Outcomes.isForeseeable` lists the expressions for which "might" is exact, such as a comparison of a call with a constant. For any other,
a row counts only if it has a value or its call failed, and the sample grows by answers. That asks about the sample's margin too: 556 rows
in place of 405 at an error of 0.05, where no value turns out NULL. Growing every sample so would have put that cost on all estimates.

An independent tester (a model) then found no regression, but did not try the bug's own trigger.
