# Z126. A sample of a constant prompt takes a new value for each row of the function that it is passed to
Status: open
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `PromptsTest.aSampleOfAConstantIsOneArgument`

A function's body is inlined, so its query holds the call and draws it for each of its own rows. The fix of [Q4](Q4-alike-draws-are-merged.md) computes such arguments
first, in a subquery of one row. If the arguments use nothing of the caller's row, that subquery would run once for the whole statement, and all
rows would share one sample. So those arguments are still inlined, which is wrong in the other direction.

The fix is to compute the argument in the caller's own step. That was not tried.
