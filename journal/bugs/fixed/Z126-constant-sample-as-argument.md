# Z126. A sample of a constant prompt takes a new value for each row of the function that it is passed to
Status: fixed
Found by: an independent tester (a model), trying to break the planner's fixes
Test: `PromptsTest.aSampleOfAConstantIsOneArgument`, `CallCountTest.makesTheStatedCalls` (samples.calls)

**How it showed.** The test failed with "expected: 1L but was: 5L": one argument cost five calls and had five values.

**Cause.** A function's body is inlined, so its query held the call and drew it for each of its own rows. The fix of [Q4](Q4-alike-draws-are-merged.md) computed
such arguments in a subquery of one row. That subquery runs once for the statement if it uses nothing of the caller's row, so those arguments were left inlined.

**Fix.** A new term, `Term.Let`, names a value for a body. `SubqueriesToJoins` computes the value just below the caller's own node, for the rows that reach the call,
and then joins the body's subqueries. This replaces the subquery of one row, and also cures [Q1](Q1-planner-copies-terms.md). A function that is called for 100 rows now pays for 100 samples.

**What failed first.** `BETWEEN` holds its operand twice, and took two samples until each value was remembered by its variable. In the select list of `ARRAY(...)`,
the value went to the outer row. Trying the same under `IN` found [Z200](Z200-draw-in-a-list-is-made-once.md).
