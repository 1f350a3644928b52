# Z201. An answer that a correlated subquery uses is bought for rows that a plain join drops
Status: fixed
Found by: a developer (a model), trying to break the fix of Z144
Test: `MovedCallsTest.anAnswerThatASubqueryUsesWaitsForPlainJoins`

**How it showed.** A lateral subquery looked up each ticket's label, and a later `IN` or join kept 3 tickets of 100. All 100 were sent.

**Cause.** Decorrelation lists the distinct labels of all the rows to the subquery's left, and the join came after it.

**Fix.** `RaiseCostlyExists` lifts such a lateral join above plain joins before it is decorrelated, as it later does for the subqueries of [M7](M7-excluded-rows-are-sent.md).
