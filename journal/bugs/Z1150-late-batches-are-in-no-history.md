# Z1150. The history lacks a cancelled job's batches, and call sites lack all batches
Status: open
Found by: an independent tester (a model), on deadlines
Test: `DeadlinesTest.theHistoryHasTheBillOfACancelledJobsBatches`

A run's record is written when it ends. What its batches are billed after that is in `system.jobs` and `system.usage`, but not in `system.query_history`.
A run that is cancelled before any live call has no call site, so that view leaves it out altogether. `system.call_sites`, and so the console's details, count only live calls.

A record for each late bill, written in its commit, would close the first gap. No fix was tried.
