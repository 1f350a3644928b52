# Z4204. In a materialized view, the groups NULL and -1 share a random answer
Status: fixed
Found by: an independent tester (a model), on the core
Test: `RandomAnswersOfViewsTest.groupsOfNullShareNoAnswer`

`GROUP BY` a bigint with -2, -1 and NULL gave two answers for three groups of one text. The key took every bigint for a position in a file, and NULL for -1.
The fix's author found a second case: in a `FULL JOIN` of two groupings, an unmatched row of each side could have NULL in every key.

**Fix.** A NULL also changes the key's salt, and such a join marks its left rows.

**What it cost.** A view from 0.4.0 keeps its former keys, as in [Z4200](Z4200-files-of-one-name-share-random-answers.md), or each group with a NULL would be paid for again.
So it shares these answers until one refresh under `model_cache = 'off'`, which the data checks advise. Samples keep their draws, in which two such groups are drawn together.
