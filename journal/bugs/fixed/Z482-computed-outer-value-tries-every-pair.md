# Z482. EXISTS or ANY on an inequality with a computed outer value tries every pair
Status: fixed
Found by: an independent tester (a model), on the planner's fixes
Test: `MovedCallsTest.aComparisonWithAValueComputedFromFewOuterValuesMakesNoPairs`

**How it showed.** `EXISTS (SELECT FROM incidents i WHERE i.day < o.day - 7 AND ai_filter(...))`, for 100,000 orders on 30 days, had taken 0.2 s and was now cancelled after 20 s. All answers were stored.
The test's three cases failed with `canceling statement due to statement timeout`.

**Cause.** The fix of [M13](../M13-call-turns-a-hash-join-into-pairs.md) first finds the list's rows that some outer row can use, by a semi join with the sides swapped. That join is quick only if it too compares with an extreme,
and a value that can fail has none. The rewrite went ahead all the same, in place of a plan that listed pairs only for the distinct outer values.

**Fix.** `CompareWithExtremes` leaves the join as it is if no extreme can serve the swapped join.

**Cost.** A value or a key that is computed from the outer row gains nothing from M13's fix. With many distinct outer values it tries every pair, which is listed there as open.
