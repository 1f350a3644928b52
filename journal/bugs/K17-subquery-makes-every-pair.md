# K17. A subquery with no equality makes every pair
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `CornersTest.aSubqueryWithNoEqualityStopsAtItsFirstMatch`

**How it showed.** On 200,000 rows, an `EXISTS` with only `<>` conditions passed 15 s, where PostgreSQL takes under one. So did a correlated `LIMIT
1`.

**Cause.** The inner table is joined with all distinct outer values, and no outer row stops at its first match.

**A fix would** drop an outer row from a nested loop once it is matched. None has been tried.
