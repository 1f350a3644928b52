# M12. A few subqueries with calls multiply the plan
Status: open
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.eachSubqueryWithACallAddsAFewScansAtMost`

**How it showed.** A join of six grouped subqueries with a call each had 419 scans, and not 7. With three, it never started beside a cursor
([H3](H3-many-scans-wait-for-ever.md)).

**Cause.** `SkipUnjoinedGroups.reduce` copies the other side into each grouped side, and so copies the copies below. `Sharing` bounds each copy, and
not their number.

**A fix would** give the whole plan one budget of copied scans. None has been tried.
