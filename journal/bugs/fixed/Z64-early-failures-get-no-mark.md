# Z64. Rows that failed before their site's first answer cannot be retried
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.rowsThatFailedBeforeTheFirstAnswerMayFailAgain`

The fix for [G15](G15-whole-night-of-nulls.md) caused it, and no release has it. A failed row was marked only if its site already had an answer, and refusals come back first.
Up to 10,000 such rows at each owner are now kept, and marked when the first answer is bought.
