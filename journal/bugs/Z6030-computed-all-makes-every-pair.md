# Z6030. A computed `ALL` compares every pair
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `AllPairsTest.aComparisonWithAllOfAComputedListMakesNoPairs`

`id > ALL (SELECT id - 500 ...)` compares every pair of rows. Compare with the subquery's `max`.

**Cause.** The subquery runs for all outer rows at once, as a join with no key.

No fix has been tried.
