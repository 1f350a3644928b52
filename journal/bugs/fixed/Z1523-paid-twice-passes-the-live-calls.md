# Z1523. A job says that it may have paid twice for more inputs than it bought live
Status: fixed
Found by: a developer (a model), with `lanternfish bench night`
Test: `DeadlinesTest.inputsThatTheJobNeverBoughtLiveAreNotReportedAsPaidTwice`

The notice said 200,000 inputs, for 105,740 live calls. It counted every input of the batches that the job had given up on, though the job buys none whose answer is stored by the time that it gets there.

The count is now at most the job's live calls. Where a call holds several inputs, and in `system.batches`, it is still the looser bound.
