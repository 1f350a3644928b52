# Z2109. Filters lose rows of Polars' decimals and fastparquet's categories
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `FalseBoundsTest.decimalsOutsideTheirBoundsAreFound`, `FalseBoundsTest.textsOutsideTheirBoundsAreFound`

Those writers order such values wrongly. We swapped a minimum that was above its maximum, and trusted both: a filter gave 0 of 50,000 rows.

`FalseBounds` now drops a column's bounds from the whole footer if any are inverted. Wrong bounds can look sound too, so it also drops those two writers' for those types. Such files are no longer pruned by those columns, and a foreign footer's chunks are decoded twice. An independent tester (a model) found no regression, but did not try the first trigger.
