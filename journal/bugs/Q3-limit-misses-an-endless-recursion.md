# Q3. A LIMIT does not stop an endless recursion in a subquery or below a window
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `CornersTest.aLimitStopsAWalkOfACycleThatCountsItsSteps`; the fixed part: `CornersTest.aSubqueryReadsOnlyWhatItWantsOfAnEndlessList`, `CornersTest.aLimitOfSeveralRowsStopsAnEndlessRecursionInASubquery`, `CornersTest.aLimitStopsAnEndlessRecursion`

**How it showed.** A correlated subquery with an endless recursion and `LIMIT 1` ran until it was cancelled. So did `row_number() OVER ()` on such a
recursion under a LIMIT. PostgreSQL answers at once.

**Cause.** Decorrelation, and the sort that gives a window its order, each put a step that needs all rows between the recursion and the LIMIT.

**Fixed.** Under a correlated `LIMIT 1`, `EXISTS` or `IN`, `StopRecursions` lets no round go on from a row that passes the subquery's test. That cannot change the first such row, and
ends any recursion that follows one path for each outer row. A window with no order reads a recursion's rows as they come. Both tests had been cancelled after 4 s.
It costs a second test of each row.

For a larger LIMIT or an OFFSET, which had run until it was cancelled too, each row counts its ancestors that pass, and a path ends when it has enough.

A list that plainly has no end now [runs for each outer value](../streamed-lists.md#a-run-for-each-outer-value), so that its LIMIT or `EXISTS` can stop it: a recursion that only counts, or a series with a constant end over 100 million rows away.
A computed count ends a list too, and a window's first chunks are small. The `UNION` query was an expected failure before. The 66 generated queries agree with PostgreSQL on a bounded list.

**Open.** A recursion with a condition or a join, which may well end, still runs for all outer rows at once. If it has no end, it hangs under a computed count, under a LIMIT above 1 with `UNION`, `DISTINCT` or a window, with a branch that never passes,
and if it uses no outer value itself. So does any such subquery with a model call, or with a series whose far end is computed.

An independent tester (a model) found that a correlated `LIMIT` or `EXISTS` over an endless list ends only in a statement, and not in a job or a materialized view (Z4162). Another found that steps such as `1 + i` or `+ interval` are not known as endless. Neither has a test of its own.
