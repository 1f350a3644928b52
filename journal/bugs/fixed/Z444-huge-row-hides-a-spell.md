# Z444. One row that really is too long hides the end of a spell
Status: fixed
Found by: an independent tester (a model), on the fix of Z90
Test: `GoodRowsTest.aRowThatReallyIsTooLongDoesNotHideTheEndOfASpell`

[Z90](Z90-errors-for-all-long-texts.md)'s probes had the length of the first failed row. If that was over the real limit they failed for ever, and shorter good rows were committed as NULL. The test's query ended with no error.

They now have the least length that was taken for a limit by any failed row. So a query can fail with 39004 though its only NULL was right, if such a spell ends while it runs.

**Later.** Z90's last fix removed those NULLs, and 39004. Probes are as long as the shortest row that waits.
