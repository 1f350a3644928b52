# Z2010. After an upgrade, a volatile function counts as STABLE
Status: fixed
Found by: an independent reviewer (a model), reading the journal
Test: `OldEntriesTest.aFunctionOfUnknownVolatilityBecomesVolatileAndAStableOneStays`

0.2.0 recorded no volatility, and an absent field meant stable. So its `next_id()` went on storing duplicates after the upgrade. This was read, and not run on that release.

Later releases also leave the field out for a function that is declared `STABLE`. Taking every absence for volatile would stop the nightly loads that did as the manual says.
The upgrade therefore knows a function of 0.2.0 by another field that only its entries lack, and makes those volatile.

One whose entry 0.3.0 or 0.4.0 has written again, as for a grant or a rename, is stored exactly like a stable one.

The tests above were not run without the fix, and no tester has tried to break it yet.

Fixed later: [Z3188](Z3188-rewritten-function-stays-stable.md). A function of 0.2.0 stays STABLE if its entry was written again.
