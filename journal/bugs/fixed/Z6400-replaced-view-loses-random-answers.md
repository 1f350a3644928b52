# Z6400. OR REPLACE replaces another column's random answers
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `RandomAnswersOfViewsTest.eachColumnKeepsItsAnswersThroughGeneratedReplacements`, `rowsKeepTheirAnswersWhenTheirKeysAreWrittenOtherwise` and `aReplacementThatWouldLoseAnswersIsRefusedBeforeAnyCall`

Adding a column before `trim(ai_complete(...))` bought all its answers again. Dropping the first of two such columns showed its answers in the second. Z6403: so it was when two group keys changed places, or a subquery with `LIMIT 1` became a column.

**Cause.** A key holds the call's number and its row's origin. Calls were paired by their printed text, which has no model and no table, and by the columns that show them bare. The origin followed the written order of keys and joins, and nothing compared it with the last one.

**Fix.** Each refresh [records both](../../keys-of-random-answers.md). Calls are paired by model, arguments, stored columns and the columns that they reach. The origin keeps its recorded order. What still differs is refused with 55000 before any call.

**What it cost.** A view with random calls is planned once more, as far as its keys. A new join used to replace the answers, and now needs `KEEP ANSWERS` or `model_cache = 'off'`.
A call that 0.6.0 keyed by a `LIMIT 1` subquery's row keeps that key, so dropping that subquery is refused too.
Rarer forms are still open, as [Z6988](../Z6988-replacements-that-pass-the-guard.md).
