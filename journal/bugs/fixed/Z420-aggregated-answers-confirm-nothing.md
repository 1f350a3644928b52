# Z420. A job that aggregates answers skips a row on which old and present sources agree

Status: fixed
Found by: a developer (a model), while fixing Z362
Test: `OvertakenJobsTest.aJobThatCannotCompareItsSourcesFailsAndIsSubmittedAgainAtNoCost`

This is what [Z362](Z362-job-skips-row-that-sources-agree-on.md)'s fix leaves. The job must lose a race while its source changes too, and have answers under an aggregate, a window, `DISTINCT` or a set operation other than [`UNION ALL`](Z575-answers-in-a-union-or-before-in.md), inside a subquery or in a query that
is read twice. Unnesting them, or a `UNION ALL` (a tester's Z624), counts on the optional side of an outer join or a `MERGE ... BY SOURCE`. It then leaves the other writer's rows as they are, as if it had come first, and says so.

Fewer source rows change such a result, so the later reading cannot be narrowed to the rows that were paid for. Narrowing it to whole groups
was rejected: a next load with the same keys would be paid for, and could fail the job on its budget.

Taking the whole later reading wherever it cannot be narrowed was then tried. This test passed, and two of the three cases of `aJobBuysNoValuesForTheNextLoad` failed on their budget, which is [Z235](Z235-next-load-fails-a-job.md) again. It was taken out.
The test's present result is that of the job and then the other writer, so it is a serial order, though not the one that the manual gives.

**Fix.** "Not compared" was treated as "disagrees". Such a job now fails with 40001 if any change is contested, and its stored answers serve the next `SUBMIT`.
Six cases of other tests became this refusal, with answers under `DISTINCT`, a window, `EXCEPT` or a subquery. Narrowing was not extended to more operators: each had brought bugs of its own.
