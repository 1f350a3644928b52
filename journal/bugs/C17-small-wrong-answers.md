# C17. Small wrong answers: halved answers under `'only'`, blank groups, extreme numbers, a changed `pack_rows`
Status: open
Found by: an independent tester (a model), on the call path
Test: `QuestionsTest.aColumnTakesEveryNumberOfItsType`, `GroupReductionTest.anAnswerThatWasMadeInPartsIsFoundAmongTheStoredOnes`

Part a is fixed. Under `model_cache = 'only'`, a text that had been answered in halves gave NULL, since its refusal is not stored. A text that is not stored is now looked for in halves too, down to 256 characters.

Parts b and c are open, and both obvious fixes would change stored keys.

- b. `ai_agg` over only blank texts returns what the model invents. Filtering blanks out changes the request, and so the key, of every group that has one. Returning NULL for a blank list fails a large group whose one part is blank.
- c. `ai_generate` fails -32768 as a `smallint`, and 6.02e40 as a `float8`. The bound is in the schema, which is in the key, and the schema does not tell `float8` from `real` or `numeric`. The type must reach the check apart from it.

Part d, a refresh after `pack_rows` has changed, is [fixed](J2-refresh-keeps-stale-pieces.md).
