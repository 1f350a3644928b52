# Z3663. Under a LIMIT, the maximum of an expression asked about every row of its group
Status: fixed
Found by: an independent tester (a model), on the fixes of LIMIT
Test: `MovedCallsTest.aMaximumUnderALimitAsksOnlyAboutTheHighestRows`

A regression from [candidates first](../../candidates-first.md), never released. `max(id * 2)` made 600 calls for 16. Only a value that cannot fail was searched best first.

Any value without answers now is. The rows in which it fails come first.
The test was not run before the fix, and no tester has tried it.
