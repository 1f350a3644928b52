# Z262. Two equal arguments of a SQL function turn a hash join into every pair
Status: fixed
Found by: an independent tester (a model), on the fix of Z143
Test: `CornersTest.equalArgumentsLeaveAJoinItsKey`

The fix of [Z143](Z143-values-that-equal-a-key.md) caused it, by giving a repeated argument a variable of its own in any function with a subquery. That variable is computed above the inner rows, which hides the join's key.
Before the fix the test timed out. Only a function with grouping sets needs the variable, and only such a one now gets it.
