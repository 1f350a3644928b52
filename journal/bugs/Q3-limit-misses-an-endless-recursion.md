# Q3. A LIMIT does not stop an endless recursion in a subquery or below a window
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `CornersTest.aLimitStopsAnEndlessRecursion`

**How it showed.** A correlated subquery with an endless recursion and `LIMIT 1` ran until it was cancelled. So did `row_number() OVER ()` on such a
recursion under a LIMIT. PostgreSQL answers at once.

**Cause.** Decorrelation, and the sort that gives a window its order, each put a step that needs all rows between the recursion and the LIMIT.

**A fix would** give the recursion the count that each outer value needs, and skip the sort of rows that are in order. None has been tried.
