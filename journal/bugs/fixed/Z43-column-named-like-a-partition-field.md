# Z43. ALTER TABLE gives XX000 when a column takes the hidden name of a partition field
Status: fixed
Found by: an independent tester (a model), on tables
Test: `IcebergLimitsTest.aColumnCannotTakeTheNameOfAPartitionField`

A part of [F15](F15-iceberg-exceptions-leak.md). A partitioning column's first name stays taken after the column is renamed, and the error now says so.
