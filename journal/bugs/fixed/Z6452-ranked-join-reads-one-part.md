# Z6452. A join that is ranked by `search_score` reads only the first part of a PostgreSQL table
Status: fixed
Found by: an independent tester (a model), on queries and search
Test: `PostgresCatalogTest.aJoinThatIsRankedByASearchReadsEveryPart`

The best three of 400,000 orders, by the score of their product's name, came from the first eighth of the table.

**Cause.** A fragment that ranks by an index gets one split for each file, whichever source it scans. A PostgreSQL split has its part's number as its start, and a length of 1, so all parts looked adjacent. The joined split was then read as its first part.

**Fix.** The scheduler asks the source, with `Scanner.joinSplits`, and only the scanner of Lanternfish's own tables joins any. `PostgresScanner` also refuses a split of several parts.
The other caller of `Split.joinAdjacent` counts words in an indexed table, which is always one of ours. The test was seen to fail first.
