# Z292. A cast or a division in a correlated subquery makes the outer model predicate ask about every row
Status: fixed
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `MovedCallsTest.whatCanFailStillComesBeforeAModelPredicate`

**How it showed.** `ai_filter(...) AND EXISTS (... m.v::int = 1)` made 400 calls, where it had made 80.

**Cause.** A subquery that can fail runs only for the values of rows that pass the predicate. The fix of [Z144](Z144-rows-lost-at-a-join-on-answers.md) took that call for a reason to share the outer rows, all answered.

**Fix.** They are shared only if the values still take a call once the predicates are left out.
