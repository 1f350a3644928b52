# Z3047. After a restore, a job with ORDER BY random() draws other rows, and buys its answers again
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `RestoredStoreTest.aJobShufflesItsRowsAsBefore`

A job on 500 random rows had bought 446 answers. In a restored store it bought 485 more. Its draw survived only in its staged rows, which a backup lacks.

The fix is that of [Z3048](Z3048-resumed-job-samples-anew.md). The test was an expected failure before. No tester has tried the fix.
