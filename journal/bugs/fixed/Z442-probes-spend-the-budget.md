# Z442. Probes of a real length limit fail a statement with 53400 at half its budget
Status: fixed
Found by: an independent tester (a model), on the fix of Z90
Test: `GoodRowsTest.probesOfARealLimitFailNoStatementForItsBudget`

[Z90](Z90-errors-for-all-long-texts.md)'s later probes were as long as the failed row, here 200 kB, and reserved a token for each byte. One that did not fit failed the statement, as in the test. They also took a large part of a token limit.

A probe now has the length that was taken for the limit. It goes only if the worker already holds the budget for it, and probes are spaced to take a twentieth of `tokens_per_minute`. So a slow statement under a budget or a daily limit may send none, and keep its NULLs.

**Later.** Z90's last fix removed those probes and NULLs. A probe is now as long as the shortest row that waits, so it needs no budget that the row would not. Where the rest of the budget cannot cover that row, the statement fails with 53400, as it would at a sound gateway.
