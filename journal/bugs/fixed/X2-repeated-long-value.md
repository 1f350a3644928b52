# X2. One long value that many rows repeat fails a small join, and a few such joins end workers
Status: fixed
Found by: an independent tester (a model), on query execution under stress
Test: `OperatorMemoryTest.aJoinThatRepeatsOneLongValue`, `LongValuesTest`

**How it showed.** Half of 400,000 tickets joined one template of 100 kB, among 5,000 short ones, and the query failed with 53200. Six such queries at
once ended workers. `first_value` of a long text fails too.

**Cause.** `Matches` sizes a page of pairs by the average row, and then copies the long row up to 8,192 times with no reservation. A window's page has
no bound in bytes.

**Before the fix** the first test found `OutOfMemoryError` in the worker's log. Three of the seven queries of `LongValuesTest` failed: `first_value`, a window over
long rows, and a `string_agg` whose large groups lie together. The other four passed, and are kept as guards.

**Fix.** `RowSizes` measures rows as they will be once copied, also through a view. Drivers, joins, sorts, windows and aggregations end their pages by it.
A join measures only if its widest row could make a page too large. An aggregation goes by each group's own size.

The window over long rows still failed after that, for another reason: [Z210](Z210-page-builders-miscount-texts.md).

**Cost.** A pass over the ids of each view of texts or arrays that leaves an operator, and 8 bytes a group for some aggregates. The time was not measured.
