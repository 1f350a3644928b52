# X5. The best 1,000 matches for each row of the smaller table fill the heap, and can end workers
Status: fixed
Found by: an independent tester (a model), on query execution under stress
Test: `BestMatchesTest.theBestThousandMatchesOfEachRowOfTheSmallerTable`

**How it showed.** With 100,000 vectors against 200,000, workers of 1 GB filled their heaps in 5 of 5 tries, and once exited.

**Cause.** Each driver keeps a `NearPairs.Best` with up to k scores for every held row, and reserves nothing for it.

**Before the fix** the test found `OutOfMemoryError` in the worker's log.

**Fix.** A join's table counts k scores for each row and each driver, so it spills and is taken in parts. Where the streamed side owns the matches, a
page's scores, which could take 64 MB a driver, are now dropped 48 rows at a time.

**Cost.** The scores are counted as if every row had k matches, and a table in parts is probed by one driver of each task.
