# Z3720. Under a LIMIT, HAVING on a plain list spared no calls
Status: fixed
Found by: an independent tester (a model), on the mends of LIMIT
Test: `MovedCallsTest.aTestOfAPlainListSparesOtherGroupsUnderALimit`

A regression from [candidates first](../../candidates-first.md), never released. It made 1,000 calls for 10, since the fix of Z3660 had moved plain lists into the lookup that asks. Such a group now keeps the streaming plan, with the gaps of [Z3581](../Z3581-plans-without-candidates.md).
The test was not run before the fix, and no tester has tried it.
