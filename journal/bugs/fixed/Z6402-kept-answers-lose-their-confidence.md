# Z6402. KEEP ANSWERS makes every kept confidence NULL
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `ReplacedViewsTest.keptAnswersKeepTheirConfidencesOrAreRefused`

A view with `WHERE ai_confidence(...) >= 0.3` had 0 of its 30 rows after `KEEP ANSWERS`, with no request and no error. A cascade sent every sure row to the large model.

**Cause.** The table of kept answers held only the value. A test even asserted the NULL.

**Fix.** The table has the confidence too, from the stored answer. If the earlier model gave none, a query that reads it is refused before any call.

**What it cost.** Where the query reads the confidence, a text that had left the source is asked about again if it returns. 0.6.0's tables have no confidences, so such a view of 0.6.0 fails with 55000 until it drops `ai_confidence` or is refreshed under `model_cache = 'off'`.
