# Z2701. A job's progress stays at 0 while its batches are answered
Status: fixed
Found by: an independent tester (a model), on the console
Test: `DeadlinesTest.answeredBatchesCountAsProgressAndTheRestAsTheUsersNewGroups`

With 8,000 of 10,000 answers in, it showed 0%, since only the last pass over the rows counted.

The answers of the awaited batches now count, out of their inputs or the plan's estimate, whichever is more. `seconds_left` is NULL during that wait. In a job of several rounds, only the round that has got furthest counts. No tester has tried the fix yet.
