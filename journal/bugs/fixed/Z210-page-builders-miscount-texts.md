# Z210. Buffers of rows did not count their texts, and a window over long rows filled the heap
Status: fixed
Found by: the developer (a model) who fixed X2
Test: `LongValuesTest`

**How it showed.** `row_number() OVER ()` over 8,000 rows of 100 kB filled the coordinator's heap, before and after the fix of
[X2](X2-repeated-long-value.md).

**Cause.** Trino's `PageBuilder` counts 5 bytes for each text that is added as part of a range, whatever its length. So a `RowBuffer` never seemed full. That
bounded a window's chunks, a sort's runs and merged pages, pages read back from a partition, a broadcast's batches, and the rows of `ORDER BY ... LIMIT`.
The first guess, that each new builder is larger than the last, was wrong.

**Fix.** They add up their columns' builders, which count rightly.

**Cost.** The rows of `ORDER BY ... LIMIT` are now all counted. That refused the first 10,000 rows of 8 kB with 53200, so it now hands over to a sort
when memory is short (`SortTest.theFirstRowsSpillIfTheyDoNotFit`).
