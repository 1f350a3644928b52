# Z625. When shards move while two statements share a failing call, one gets two outcomes for a text
Status: open
Found by: an independent tester (a model), on the fix of Z586
Test: `SharedFailuresTest.eachHasOneOutcomeForAText`

Two sessions ran one write at once under the `null` policy, while the quota went back and forth. The gateway filtered half of the texts at their first request. In each of three runs, 4 to 46 of 3,084 texts had two outcomes in one table.
With no change of quota, one statement, or no failures, none had.

It is what [Z586](Z586-refused-call-bought-again-before-its-verdict.md) leaves. The cause is a guess: the second statement's call is queued again in the old flight, which a new owner is told not to wait for. No fix was tried.
