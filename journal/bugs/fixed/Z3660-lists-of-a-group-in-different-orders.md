# Z3660. Under a LIMIT, the lists of one group had their rows in different orders
Status: fixed
Found by: an independent tester (a model), on the fixes of LIMIT
Test: `MovedCallsTest.theListsOfAGroupUnderALimitHaveOneOrder`

A regression from [candidates first](../../candidates-first.md), never released. `array_agg(id)` and `array_agg(ai_complete(body))` differed in 45 of 50 positions. Each aggregate had its own lookup, sorted by the columns that it used, and a plain one kept the scan's order.

All aggregates that show their rows' order now share one lookup.
The test was not run before the fix, and no tester has tried it.
