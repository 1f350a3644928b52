# Z3322. A failed check of packs erases a view's answers of earlier refreshes
Status: fixed
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DoubtfulAnswersTest.aFailedCheckOfPacksLeavesAViewTheAnswersOfEarlierRefreshes`

The fix of [Z2011](Z2011-swapped-answers-stay-stored.md) took answers back from a view's own namespace too. An update of another column then cost 4,815 calls for 5,000 rows, and changed 485 labels.

A view now loses only the answers of the refresh that finds the fault. The model's common namespace still loses them all, since a passed audit of one row in 500 does not date the fault. What stays is part of [Z3145](Z3145-some-swapped-answers-stay-stored.md). No tester has tried this fix.
