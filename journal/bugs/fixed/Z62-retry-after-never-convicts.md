# Z62. One row that always gets a 5xx with Retry-After stops a job for ever
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aTextThatAloneDrawsAFaultWithRetryAfterFailsOnlyItsRow`

The fix for [G8](G8-limiter-uses-up-attempts.md) caused it, and no release has it. No reply with `Retry-After` counted against a row, but some proxies put it on all their errors.
The wait is still honoured, and the try now counts towards the trial against requests of the same size, which protects long rows from a limiter. A 402 that names spent credit fails the statement, with or without the header.
