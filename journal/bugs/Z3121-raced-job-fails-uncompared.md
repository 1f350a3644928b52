# Z3121. A raced job fails if its statement cannot be compared
Status: open
Found by: an independent reviewer (a model), on what the journal admits
Test: `NarrowedReadingsTest.aJobWithAnswersInASubqueryCommitsAfterARace`

This is a regression from the fix of [Z420](fixed/Z420-aggregated-answers-confirm-nothing.md). A job that loses a race, while a source has changed too, compares its changes with what the present sources would give.
If that would buy answers for new rows, it used to leave out the contested changes and commit. Since that fix it fails with 40001, even where the sources agree. Three passing cases were changed to expect that, and the manual listed it as a rule.
They are back as expected failures.

It affects statements that:

- pick rows by chance: by `random()`, a random answer or a proxy, or by a `DISTINCT ON` with no tie-breaker under an outer join (Z421);
- use a model's answers in an aggregate, a window, `DISTINCT`, a set operation or a subquery, or have a join with `recall`;
- have a `string_agg`, `array_agg` or `ai_agg` with no `ORDER BY`;
- or read a catalog, a system table or a table of PostgreSQL.

Nothing is written, and a new `SUBMIT` reuses the stored answers. Undoing the fix was rejected: it skipped rows that the job should have changed.
