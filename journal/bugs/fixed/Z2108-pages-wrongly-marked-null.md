# Z2108. Filters lose Parquet pages that are wrongly marked as all NULL (also Z2154)
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `FalseBoundsTest.pagesThatAreWronglyMarkedAsNullAreRead`

Polars marks a page so if it has no bounds for it, and `id < 100` gave no row. A column index is now used only if each such page counts as many NULLs as rows, and no page's bounds are inverted. An independent tester (a model) found no regression, but did not try the first trigger.
