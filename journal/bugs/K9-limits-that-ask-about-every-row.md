# K9. LIMIT shapes that ask about every row
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aLimitStopsCallsThroughCountsGroupsAndSets`

**How it showed.** `LIMIT 10` cost all 10,000 calls when its count was a subquery, or when it stood over `EXCEPT`, `INTERSECT` or groups by an
expression. `ROLLUP` and full joins cost thousands.

**Cause.** A count that is not a constant becomes a numbering of all rows. `Demand` passes through groups only if it knows that they are many, and not
at all through the other shapes.

**A fix would** compute an uncorrelated count first, and extend `Demand.through`. Refusing these shapes would take away queries that work. None has
been tried.
