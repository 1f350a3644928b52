# Z3341. Numbered folders swap their columns
Status: fixed
Found by: an independent tester (a model), on the fixes of loads
Test: `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

The fix of Z2202 folded only some spellings of dates, so `batch_0018` or `01-Jan-2026` started afresh, in its own order of keys.

No list of spellings tells a batch from a shop. `FeedChoice` lets the columns tell: a new pattern goes on from the feed that differs only in numbers and shares most columns with it.
It starts afresh if it shares none, or if it both adds and lacks columns while the shared ones keep their places (Z2303). That leaves Z3245.

**Cost.** Such a pattern's first load samples its files twice, and looks through the names of all the table's feeds.

No tester has tried this fix.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
