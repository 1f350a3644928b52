# K9. LIMIT shapes that ask about every row
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aCountOfEachRowStopsCallsInAnySubquery`, `MovedCallsTest.aCountOfEachRowStopsCallsUnderAnotherLimit`, `MovedCallsTest.aCountThatASubqueryLooksUpForEachRowStopsCalls`, `MovedCallsTest.aCountMadeOfManyOuterValuesStopsCalls`, `MovedCallsTest.aLimitStopsCallsThroughGroupsAndSets`, `MovedCallsTest.aLimitWhoseCountIsASubqueryStopsCalls`, `MovedCallsTest.aLimitWhoseCountIsAColumnStopsCalls`, `RandomCallsTest` (limits and sets)

**How it showed.** `LIMIT 10` cost all 10,000 calls when its count was a subquery, or when it stood over `EXCEPT`, `INTERSECT` or groups by an
expression. `ROLLUP` and full joins cost thousands.

**Cause.** A count that is not a constant becomes a numbering of all rows. `Demand` passes through groups only if it knows that they are many, and not
at all through the other shapes.

**Fix.** The tests failed with 6,000 calls, and 1,810 for `ROLLUP`, against a bound of 84. They now make 12 to 32.

- Groups are paced unless the estimate shows that they are few. That covers `EXCEPT` and `INTERSECT`, which are lowered to groups.
- The rows are sorted into their groups before the model rejects any, so a key that fails would have raised a new error. That sort takes such a key as NULL, by the new form `TRY`.
- One side of a `FULL JOIN` streams, which `ROLLUP` needs too. If such a join spills it reads that side to its end, since each round would otherwise put out the unmatched rows again.
- A branch of a `UNION ALL` whose calls are in a group or a subquery gets a copy of the LIMIT.
- A count that is a subquery still becomes a numbering and a filter. Below that filter a `Cutoff` node reads from each row how many more are wanted, and paces the calls by that.
  Under `WITH TIES`, which had made 6,000 calls too, it wants one more row for as long as they tie.

A count made of outer columns, as in `LATERAL (... LIMIT c.n)`, had made 6,000 calls for 10 rows. A gate now reads each group's count from a column. That also serves `row_number() <= n` where `n` is a key of the partition.
In 365 generated queries whose plans changed, the rows stayed and the calls halved. One made more, 95 for 63, since a new estimate put a plain join after the subquery.

**Cost.** Under a LIMIT or a fetch size, groups by an expression that turn out to be few are sorted and asked about in one task, for no saving.

**What failed.** A subquery that takes only its count from outside was sorted for each outer value. That had no bound, and this entry wrongly said that it ran once for each distinct count. With 5,000 outer values, a query of 0.9 s timed out ([Z481](Z481-limit-of-many-outer-values-sorts-for-each.md)).
Such a subquery now runs once, up to the largest count, and a count that is looked up is computed before the numbering. See [held calls](../../held-calls.md).

**Fixed later.** A count for each outer row had stopped no calls inside an `EXISTS` or a group, and none under an outer LIMIT. With [candidates first](../../candidates-first.md), a row is asked about only if too few before it have passed. The tests failed before. No tester has tried this fix. What remains is [Z3581](../Z3581-plans-without-candidates.md) and [Z3582](../Z3582-limits-over-large-tables.md).
