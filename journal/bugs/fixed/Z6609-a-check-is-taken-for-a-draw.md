# Z6609. A job with a deadline pays the full price if its target has a policy or a `NOT NULL` column
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `GeneratedDeadlinesTest.aTargetThatChecksItsRowsCostsNoBatch`

Such a job bought none of its 300 answers in batches, and said that its rows might differ each time that they were read.

**Cause.** Both checks call `raise_error`, which is declared volatile so that it is never folded. The planner knew that it draws no value, but the code that reads physical plans did not.

**Fix.** `Functions.draws` now answers that for both. Each caller of `Functions.isVolatile` was read:

| question | callers | asks |
|---|---|---|
| Are the rows the same when they are read again? | Batches, a refresh's pieces, a `LIMIT`'s first input, a learned search order, slices of wide pages | `draws` |
| May it be evaluated early, once, or for other rows? | Folding, the compiler, top-k in a scan, trials of arguments, pending failures | `isVolatile`, as before |

The test was seen to fail first.
