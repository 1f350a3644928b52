# Z3187. On an upgraded table, a new numbered folder takes other folders' columns
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2202
Test: `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

Since [Z2202](Z2202-patterns-forget-or-share-columns.md), a pattern without a feed fell back on the one that 0.4.0 named with its digits folded, even for a folder that was never loaded.

It now does so only if the record has files of that pattern, or of several numbers, which have then been one feed. Otherwise the old feed is judged like that of any other numbered folder, as on a new table.

The first test wanted a folder that only lacks a column to start afresh. That is [Z3341](Z3341-numbered-folders-swap-columns.md) again, so it now has a renamed column, and the old case is a test of the opposite. No tester has tried the fix.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
