# Q3. A LIMIT does not stop an endless recursion in a subquery or below a window
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `CornersTest.aLimitStopsAnEndlessRecursionThatDropsDuplicates`; the fixed part: `CornersTest.aLimitOfSeveralRowsStopsAnEndlessRecursionInASubquery`, `CornersTest.aLimitStopsAnEndlessRecursion`

**How it showed.** A correlated subquery with an endless recursion and `LIMIT 1` ran until it was cancelled. So did `row_number() OVER ()` on such a
recursion under a LIMIT. PostgreSQL answers at once.

**Cause.** Decorrelation, and the sort that gives a window its order, each put a step that needs all rows between the recursion and the LIMIT.

**Fixed.** Under a correlated `LIMIT 1`, `EXISTS` or `IN`, `StopRecursions` lets no round go on from a row that passes the subquery's test. That cannot change the first such row, and
ends any recursion that follows one path for each outer row. A window with no order reads a recursion's rows as they come. Both tests had been cancelled after 4 s.
It costs a second test of each row.

For a larger LIMIT or an OFFSET, which had run until it was cancelled too, each row counts its ancestors that pass, and a path ends when it has enough.

**Open.** Such a LIMIT over `UNION`, where the count would tell equal rows apart, or over a step with `DISTINCT`, a window or a LIMIT; a subquery whose recursion has a branch that never passes; an endless recursion under a correlated subquery or a computed
count; and a very long `generate_series` in such a subquery. A window also reads a few thousand rows ahead, so a series that overflows by then fails.
