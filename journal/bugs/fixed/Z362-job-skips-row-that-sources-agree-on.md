# Z362. A job skips a row on which old and present sources agree, if a call guards a subquery or its answers are unnested

Status: fixed
Found by: an independent tester (a model), on the fixes of Z280 and Z281
Test: `OvertakenJobsTest.aJobThatTakesAnswersAsValuesChangesARowOnWhichBothSourcesAgree`

Those fixes caused it. With them such a job counts as buying values, so by [Z235](Z235-next-load-fails-a-job.md) it took the later reading only to avoid failing, and left out
every contested change. The test got `2new 3new 4new` for `2true 3new 4new`.

Taking the whole reading would pay for the next load again. So each change now also records a hash of the columns that its calls are made from, and `Purchases`
narrows the later reading to rows with a contested change's hash, below the calls. That is a part of the real reading, so what it confirms is right, and its
values have been paid for. A row whose source has changed stays unconfirmed, even if the model would have answered the same.

It costs one more run of the joins where a change is contested. 174 races, of 29 statements against six writers, were compared with both serial orders.
All that committed matched one, but for one that matched row by row, in a statement that this change leaves alone.

Answers under an aggregate or a window, or on the side of an outer join that may be missing, cannot be narrowed so: see [Z420](Z420-aggregated-answers-confirm-nothing.md).
