# Z3560. A plan tells how many rows a view hides
Status: fixed
Found by: a developer (a model), with a generated test of hidden rows
Test: `HiddenRowsTest.tablesThatDifferOnlyInHiddenRowsLookTheSame`

EXPLAIN showed whether a scan ran on the coordinator, which a reader decides with `small_table_rows`, and which side a join held. Both depend on the whole table's size.

Such a reader is now shown [the plan for tables of a nominal size](../../hidden-rows.md#plans). The test was seen to fail first. No tester has tried the fix.
