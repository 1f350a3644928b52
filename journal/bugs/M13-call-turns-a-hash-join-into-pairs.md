# M13. A call turns a hash join into a try of every pair
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `AllPairsTest.norDoesItUnderAnOr`; the fixed part: `MovedCallsTest.aDifferenceFromAnyOfAFilteredListMakesNoPairs`, `MovedCallsTest.suchAValueFailsOnlyIfItIsCompared`, `MovedCallsTest.aComparisonWithAListOfComputedValuesMakesNoPairs`, `MovedCallsTest.aComparisonWithAValueComputedFromManyOuterValuesMakesNoPairs`, `MovedCallsTest.anInWithACallUnderAnOrIsStillHashed`, `MovedCallsTest.aJoinOnAlternativesWithACallIsStillHashed`, `MovedCallsTest.aComparisonWithAnswersDoesNotTryEveryPair`, `MovedCallsTest.aJoinOnAnAnswerBesideAKeyWithFewValuesMakesNoPairs`

**How it showed.** `id = 1 OR k IN (SELECT ... WHERE ai_filter(...))` took 20 s for 60,000 rows a side, with all answers stored. With a plain
predicate it took 0.1 s.

**Cause.** The guard that spares the subquery's calls is put into the mark join's condition, which makes it a nested loop. `HashMoreJoins` also gives
up at any call.

**Fixed.** `HashMoreJoins` runs once more after the calls have left the joins. It then also moves a mark join's guard above the join. `IN` and `NOT IN` under `OR`, and
`EXISTS` or a left join on alternatives, were cancelled after 4 s on 200,000 rows a side, and now take 1 to 1.5 s.

Three more shapes were cancelled after 20 s, and take a few seconds at most. Their plans change only where over 10 million pairs are expected.

- `> ANY`, `> ALL` and `EXISTS` on one inequality compare with the list's extremes. Where one extreme settles it, the rows are asked about in order until one passes, and only those that some outer row can use.
  Without that last part, a week's tickets would have paid for their customers' whole history.
- `(id, label) NOT IN` with answers on either side, first seen in a `MERGE`, computes the answers and is then split into hash joins as a plain one is.
- A join on an answer beside a key that leaves each row over 1,000 partners hashes the answer too, for the rows that the plain conditions give a partner.

**Cost.** The last two ask about all such rows of a side, where a list of pairs could have stopped sooner. With the thresholds set to nothing, 231 generated queries gave PostgreSQL's rows, and made 8% more calls in all.

**What failed.** The comparison with an extreme was also used where the outer value is computed, as in `o.day - 7`. Finding the rows that an outer row can use then tried every pair,
and a query of 0.2 s timed out ([Z482](fixed/Z482-computed-outer-value-tries-every-pair.md)). Those shapes got their old plan again.

A second attempt held. To find the usable rows, an outer value that fails counts as a match, so that step can compare with an extreme too, and the join itself still raises the error.
A list's computed value is taken only from those rows. Both tests had been cancelled after 3 s. Of 60 neighbours, 50 gave the rows of a plain predicate, and 10 under `OR` passed 6 s. No tester has tried this part.

`<> ANY` of a filtered list needs both extremes, and now searches for each by itself.

**Open.** A computed value in an `EXISTS` under `OR`, and a key whose few values the statistics do not show, such as `id % 10`.
