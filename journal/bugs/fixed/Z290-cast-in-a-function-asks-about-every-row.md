# Z290. A cast or a division in a set-returning function or a grouping set makes a model predicate ask about every row
Status: fixed
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `MovedCallsTest.whatCanFailStillComesBeforeAModelPredicate`

**How it showed.** A filter on the elements of `jsonb_array_elements_text(js::jsonb)` left one row of 400, and all 400 were asked about.

**Cause.** A part of the fix of [K21](../K21-rejected-row-fails-the-statement.md) tested the predicate below such a node, so nothing above it could go first.

**Fix.** That part is undone, since paying for every row of clean data is worse than an error on dirty data. The check of a sort key also no longer counts in the estimates.
