# Z3960. Beside a count that stops its calls, a job with a deadline can make a few more
Status: open
Found by: a generated test
Test: `GeneratedDeadlinesTest.soItDoesBesideACountThatStopsItsCalls`

With `(SELECT count(*) ...) > 0`, two seeds made 1 and 7 more calls under a deadline than without. The shape then [left the generator](fixed/Z2452-survey-ignores-an-empty-join.md), and is now back under the same checks.
The count seems to stop its calls as an `EXISTS` does, so that timing decides how many are under way by then. It did not show in one run of the test's 24 seeds. No fix was tried.
