# C17. Small wrong answers: halved answers under `'only'`, blank groups, extreme numbers, a changed `pack_rows`
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `LargeGroupsTest.blankTextsAloneGiveNullAndFailNoGroup`, `QuestionsTest.aColumnTakesEveryNumberOfItsType`, `PromptsTest.generateFailsARowOnlyIfItsNumberIsOutsideItsType`, `GroupReductionTest.anAnswerThatWasMadeInPartsIsFoundAmongTheStoredOnes`

Part a. Under `model_cache = 'only'`, a text that had been answered in halves gave NULL, since its refusal is not stored. A text that is not stored is now looked for in halves too, down to 256 characters.

Part b. `ai_agg` over only blank texts returned what the model invented, so `IS NULL` gave "f". Such a group now makes no call. Filtering blanks out of every group would have changed stored keys.
A large group's part that is all blank is left out, since its NULL would pass for a failure. Only a group with about a megabyte of blanks in a row asks its last question anew.

Part c. `ai_generate` failed -32768 as a `smallint` ("expected -32768 but was null") and 6.02e40 as a `float8`, and let 12 reach the cast to `numeric(38,37)`. The check now takes the whole range of a `float8`, also in
`ai_extract`, and reads a bound of any length. A `real` column has a mark in its schema that is left out of the key, so no key changes. It then shares answers with a `float8` column of its name, as before, and passes over a stored one that it cannot hold.

Part d, a refresh after `pack_rows` has changed, is [fixed](J2-refresh-keeps-stale-pieces.md).

The tester's script still fails one check of part c, and that check is wrong. It expects `1.2345678901234567e-25` to print as it was written, but that is the same `float8` as `1.2345678901234566e-25`,
which is its shortest and nearest form. `aColumnTakesEveryNumberOfItsType` compares the value.

A reviewer (a model) agreed that the script's one failing check is wrong, since both spellings are the same double. `QuestionsTest` is as strict on the value, but does not go through SQL.
So `PromptsTest` has all five of the script's numbers on a real cluster, and five more at the types' edges. With the three old rules put back, five of the ten fail.
