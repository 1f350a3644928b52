# X5. The best 1,000 matches for each row of the smaller table fill the heap, and can end workers
Status: open
Found by: an independent tester (a model), on query execution under stress
Test: `BestMatchesTest.theBestThousandMatchesOfEachRowOfTheSmallerTable`

**How it showed.** With 100,000 vectors against 200,000, workers of 1 GB filled their heaps in 5 of 5 tries, and once exited.

**Cause.** Each driver keeps a `NearPairs.Best` with up to k scores for every held row, and reserves nothing for it.

**A fix would** count those scores as the table is built, so that the join takes it in parts. None has been tried.
