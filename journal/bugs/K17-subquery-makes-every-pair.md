# K17. A subquery with no equality makes every pair
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `AllPairsTest.anOuterLimitSparesASortedSubqueryTheOtherRows`; the fixed part: `CornersTest.aSubqueryWithNoEqualityStopsAtItsLimit`, `CornersTest.aSubqueryWithNoEqualityStopsAtAnyCount`, `CornersTest.aSubqueryWithNoEqualityStopsAtItsFirstMatch`, `CornersTest.anOuterLimitSparesASortedSubqueryTheOtherRows`

**How it showed.** On 200,000 rows, an `EXISTS` with only `<>` conditions passed 15 s, where PostgreSQL takes under one. So did a correlated `LIMIT
1`.

**Fixed.** `EXISTS`, `IN` and their negations. The join did drop a matched row, but only after it had tried a whole page of that row's pairs. The rows now take turns
that start at four pairs and double. The test was cancelled after 6 s, and its query now takes under half a second.

A correlated `LIMIT` still joined the inner table with all distinct outer values before it numbered the pairs. `FirstPartners` now tells such a join how many matches are enough for a row, and it takes the same turns.
The numbering stays, so a join that gives more, as one that spills does, is still right. The first test was cancelled after 3 s, and six such queries now take 1 to 2 s each, PostgreSQL's run included. No tester has tried this part.

With an `ORDER BY`, or a condition that few pairs pass, every pair is tried, as in PostgreSQL without an index. What is left is [Z3568](Z3568-limit-over-a-join-makes-every-pair.md).

The first test's 3 s became 10 s for busy machines. It now also requires that no step of the plan gives over a million rows. The join gives 400,008, of 20 billion pairs.

The tester's third query has a sorted subquery under an outer `LIMIT 10`. The subquery ran for all 200,000 outer rows, though the first few would do.
`LateralsInTurn` now runs it for one outer row after another. The test was cancelled after 30 s. On a busy machine such a query now takes about 1 s, for a LIMIT of 3 or of 100. The tester's script passes.

**Cost.** One core does the runs, so outer rows with no partner are slow: the first 1,000 took 4.8 s. So it is done only for over 10 billion pairs.

**Open.** All pairs are still tried if the subquery has a second condition or a join, if its table has under 50,000 rows or over 64 MB, or if the outer LIMIT is over 1,000 or stands above a condition on the subquery's rows.
