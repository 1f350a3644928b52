# Z3664. Under a LIMIT, a group was searched in the order of its texts before its maximum
Status: fixed
Found by: an independent tester (a model), on the fixes of LIMIT
Test: `MovedCallsTest.aMaximumUnderALimitAsksOnlyAboutTheHighestRows`

A regression from [candidates first](../../candidates-first.md), never released. That made 584 calls for 10, or failed on a refused row that was not needed. Whether the group exists was a lookup of its own.

The search for a minimum or maximum now settles that too.
The test was not run before the fix, and no tester has tried it.
