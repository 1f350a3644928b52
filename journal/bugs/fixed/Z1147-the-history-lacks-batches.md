# Z1147. The history shows a batched job as free
Status: fixed
Found by: an independent tester (a model), on deadlines
Test: `DeadlinesTest.theHistoryHasTheBillOfAJobsBatches`

A job of 4,000 batched calls had no calls and no cost in `system.query_history`, which the console's sums by tag are made of.

A run's record added up its call sites, which know only live calls. It now takes the job's total, less what the job had spent when the run began.
