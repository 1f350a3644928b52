# M12. A few subqueries with calls multiply the plan
Status: fixed
Found by: an independent tester (a model), on where calls are placed
Test: `MovedCallsTest.eachSubqueryWithACallAddsAFewScansAtMost`, `MovedCallsTest.eachStepThatReadsTheLastTwiceAddsAFewScansAtMost`

**How it showed.** A join of six grouped subqueries with a call each had 419 scans, and not 7. With three, it never started beside a cursor
([H3](H3-many-scans-wait-for-ever.md)).

**Cause.** `SkipUnjoinedGroups.reduce` copies the other side into each grouped side, and so copies the copies below. `Sharing` bounds each copy, and
not their number.

**Fix.** Where inner joins have three or more grouped parts with calls, one shared run of them all finds the keys of each: 14 scans, and the same calls. Any other run that
finds keys is shared once it has over three scans, so the next rule copies a reader. Three steps that each read the last one twice take 16 scans,
where they took 293, since outer rows that calls decide are shared ([Z144](Z144-rows-lost-at-a-join-on-answers.md)).

**Wrong guesses.** Changing `SkipUnjoinedGroups` alone left 326 scans: `SkipDroppedGroups` copied its own copies too. Sharing any `WITH` query of over six scans
caused [Z260](Z260-large-with-query-asks-about-every-row.md), and was undone. The common run at first caused [Z261](Z261-three-grouped-parts-fail.md).
