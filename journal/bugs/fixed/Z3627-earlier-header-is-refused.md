# Z3627. A numbered folder that goes back to an earlier header is refused
Status: fixed
Found by: an independent tester (a model), on the fix of Z3346
Test: `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

After the fix of Z3245, `b12` was compared with the header of `b11`. A new numbered folder is no longer compared if the feed has a place for each of its names.

No release had this. The tester's script showed it and no longer does; the test was written with the fix, and not seen to fail.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
