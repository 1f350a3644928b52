# Z125. One killed coordinator forfeits a job's whole max_model_cost

Status: fixed
Found by: an independent tester (a model), on the fix of K11
Test: `JobGuardsTest.aCeilingLeavesHalfOfTheBudgetUnlessOneRequestNeedsMore`

The ceiling was four times what the nodes held, and they hold each request's worst case. It could be the whole budget, which a
crash then forfeited.

It is now at most half of what is left, unless the run stands still and its requests need more. Each crash can still forfeit that
half.
