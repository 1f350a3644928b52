# Z301. One long thought makes a statement that fits its budget crawl, or fail

Status: fixed
Found by: an independent tester (a model), on the fix of G11
Test: `LimitsInUseTest.oneLongThoughtDoesNotFailAStatementThatFitsItsBudget`

[G11](G11-reasoning-passes-budgets.md)'s fix added the largest excess so far to every later reservation. After one reply of 20,000 tokens, few
requests fitted at once, and the statement failed with 53400 once less than that was left, as it did in the test.

One long thought now counts only toward the mean excess.
