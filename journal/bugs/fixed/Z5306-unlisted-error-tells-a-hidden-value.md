# Z5306. An overflow or another unlisted error still tells a hidden row's values
Status: fixed
Found by: an independent tester (a model), on the limit that the manual stated after [Z5302](Z5302-spared-error-tells-a-hidden-value.md)
Test: `HiddenRowsTest.anErrorTellsNothingOfAHiddenRow`, `HiddenRowsTest.aComputedColumnTellsNothingOfAHiddenRow`, `ViewBarrierTest.comparisonsReachTheScanOfAnOrdinaryView`

The fix of Z5302 listed the expressions that can fail. If a hidden row failed a view in another way, such as by an overflow, a reader's comparison or join key still spared the error unless it matched that row.

A view is now sealed unless `SafeRows` proves that no row can fail it: see [the record](../../behind-a-barrier.md#errors).
