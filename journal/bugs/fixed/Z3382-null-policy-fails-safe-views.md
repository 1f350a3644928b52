# Z3382. The null policy fails views that a NULL can only make show less
Status: fixed
Found by: an independent tester (a model), on the fixes of views and queries
Test: `HiddenRowsTest.noCallTellsOfHiddenRowsOrColumns`

After [Z2614](Z2614-reader-loosens-a-view.md), a view with `WHERE answer IS NOT NULL`, `IS TRUE` or `format('%s: %s', id, answer)` failed with 38000 for one refused row.

In a filter or a join, `MissingAnswers` now takes such a test for the NULL itself, and `format` with a constant pattern for joined texts.
A `HAVING` or a LIMIT over counts of answers still fails, since a NULL can change which groups appear. The test was seen to fail first. No tester has tried this second fix.

Since [Z3562](Z3562-calls-count-hidden-rows.md) was fixed, a view that decides by an answer what to show is refused to such a reader, and the mechanism above is gone.
