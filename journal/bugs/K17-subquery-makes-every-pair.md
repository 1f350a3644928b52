# K17. A subquery with no equality makes every pair
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `AllPairsTest.anOuterLimitSparesASortedSubqueryTheOtherRows`; the fixed part: `CornersTest.aSubqueryWithNoEqualityStopsAtItsLimit`, `CornersTest.aSubqueryWithNoEqualityStopsAtAnyCount`, `CornersTest.aSubqueryWithNoEqualityStopsAtItsFirstMatch`

**How it showed.** On 200,000 rows, an `EXISTS` with only `<>` conditions passed 15 s, where PostgreSQL takes under one. So did a correlated `LIMIT
1`.

**Fixed.** `EXISTS`, `IN` and their negations. The join did drop a matched row, but only after it had tried a whole page of that row's pairs. The rows now take turns
that start at four pairs and double. The test was cancelled after 6 s, and its query now takes under half a second.

A correlated `LIMIT` still joined the inner table with all distinct outer values before it numbered the pairs. `FirstPartners` now tells such a join how many matches are enough for a row, and it takes the same turns.
The numbering stays, so a join that gives more, as one that spills does, is still right. The first test was cancelled after 3 s, and six such queries now take 1 to 2 s each, PostgreSQL's run included. No tester has tried this part.

With an `ORDER BY`, or a condition that few pairs pass, every pair is tried, as in PostgreSQL without an index. What is left is [Z3568](Z3568-limit-over-a-join-makes-every-pair.md).

The first test's 3 s became 10 s for busy machines. It now also requires that no step of the plan gives over a million rows. The join gives 400,008, of 20 billion pairs.

**Open.** The tester's third query is still cancelled after 15 s. It has a sorted subquery under an outer `LIMIT 10`. The subquery runs for all 200,000 outer rows, though the first few would do.

**Tried and undone** (commit 55bb86b2). For over 10 billion pairs, the subquery ran for one outer row after another. Such a query then took about 1 s, for a LIMIT of 3 or of 100, and the tester's script passed.
But one core did the runs, and 1,000 outer rows with no partner took 4.8 s. Worse, a repeated outer value ran again, so queries that had been fast hung ([Z4461](fixed/Z4461-lateral-search-repeats-outer-values.md)).
Another attempt should take the outer rows in growing batches, and run the subquery once for each value in a batch.
