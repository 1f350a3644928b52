# Z481. A LIMIT or OFFSET made of an outer column with many values sorts the subquery for each
Status: fixed
Found by: an independent tester (a model), on the planner's fixes
Test: `MovedCallsTest.aCountMadeOfManyOuterValuesDoesNotSortTheRowsForEach`

**How it showed.** `LATERAL (... ORDER BY id LIMIT CASE WHEN spent > 100 THEN 3 ELSE 1 END)`, for 5,000 customers and 12,000 offers, had taken 0.9 s and was now cancelled after 20 s. All answers were stored.
The test's three cases failed with `canceling statement due to statement timeout`.

**Cause.** The fix of [K9](K9-limits-that-ask-about-every-row.md) numbers the subquery's rows once for each distinct value of the outer columns, and consulted no estimate. That made 60 million rows to sort.

**Fix.** The rows are numbered once, up to the largest count of any outer row. A first fix chose between the two older plans by their estimates, and so stopped no calls for many outer values.
