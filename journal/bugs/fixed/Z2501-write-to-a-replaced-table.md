# Z2501. A write to a lake's table that was replaced commits NULLs, or makes it unreadable
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `OutsideWritesTest.aWriteToAReplacedTableKeepsItsValuesOrFails`

Another engine replaced the table before our commit. That keeps its UUID, and the ids of columns with the same names, whatever their types. The commit checked only required columns and the spec's id.

`WritableColumns.stillFit` now compares fields, types and the spec, and the write fails with 40001. See [the design](../../outside-identity.md). An independent tester (a model) then failed to break it.
