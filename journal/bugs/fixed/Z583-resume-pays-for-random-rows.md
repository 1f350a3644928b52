# Z583. RESUME after a failure on a value pays again for a finished stage
Status: fixed
Found by: an independent tester (a model), on the fixes of jobs, volatile functions and Iceberg folders; another found it as Z610
Test: `RenewedAnswersTest.aJobThatFailedOnAnAnswerKeepsTheRandomRowsThatItPaidFor`

With `WHERE random() < 0.5`, a resume made 97 calls for a finished stage of 197 rows, and with `random()` in the text all 400. The fix of [Z470](Z470-resume-goes-back-to-a-replaced-answer.md) caused it, by taking a plan with no samples to repeat itself. That fix is undone, and no release had it.
The finders' scripts showed it. The test was written with the undoing, and was not run before it.
