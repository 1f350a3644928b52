# Z260. A WITH query over seven or more tables that is read twice asks about every row
Status: fixed
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `MovedCallsTest.aLargeWithQueryThatIsReadTwiceAsksOnlyAboutTheRowsThatAreRead`, `MovedCallsTest.theOtherCallsOfAUnionWaitThoughASubqueryUsesAnAnswer`

**How it showed.** Reading one row of a union of seven tables, beside its `max(id)`, made 700 calls and not 1.

**Cause.** The fix of [M12](M12-subqueries-multiply-the-plan.md) shared such a query, and calls did not move out of shared rows past a union or an aggregate.

**Fix.** That threshold is gone. The outer rows that [Z144](Z144-rows-lost-at-a-join-on-answers.md) shares had the same fault, with 405 calls where 7 are needed, so calls now move out past a union too.
An aggregate of answers among those rows is still computed for all its groups.
