# Z575. A job with answers in a UNION ALL, or before IN, skips a row on which old and present sources agree

Status: fixed
Found by: an independent tester (a model), as two leads that a developer (a model) then reproduced
Test: `NarrowedReadingsTest.aJobWithAnswersInAUnionChangesARowOnWhichBothSourcesAgree`, `NarrowedReadingsTest.aJobThatLooksForAnAnswerInASubqueryChangesARowOnWhichBothSourcesAgree`, `OvertakenJobsTest.anOvertakenJobWithAnswersInAUnionOrBeforeInIsSubmittedAgainAtNoCost`

**How it showed.** Another writer set every row of the target and loaded the source anew, but for row 2's source. The job left `2new`, where [the manual](../../../docs/guide/jobs.md#other-writers) gives `2true`.
That is the result of the job and then the other writer, so it is a serial order, but not the promised one.

**Cause.** [Z362](Z362-job-skips-row-that-sources-agree-on.md)'s fix narrows the later reading to the rows that were paid for, and takes none where it cannot. It did not go into a union, above which a branch's columns cannot be seen.
And the left side of `IN` is bound as part of the subquery's value, so it counted as a call for each of the subquery's rows.

**Fix.** `Purchases` narrows each branch of a `UNION ALL` by itself, and carries its hashes up in added columns. A call in a subquery's value counts as one for each of its rows only if it reads them.

An answer that reached `IN` as a column of a derived table was not seen as a purchase at all. The whole next load was paid for, which failed the job on its budget, as in [Z235](Z235-next-load-fails-a-job.md). It is now narrowed too.

**What failed.** A first version left a branch whole if it bought no values. A model predicate in it was then paid for on the next load, and the job failed on its budget.

**Cost.** One more run of the joins where a change is contested, and a model predicate on present rows that have a contested change's hash. As in Z362, a row whose source has changed stays unconfirmed,
even if the model would have answered the same. What still cannot be narrowed is [Z420](Z420-aggregated-answers-confirm-nothing.md).
