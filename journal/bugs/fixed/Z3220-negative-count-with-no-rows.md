# Z3220. Some negative counts are still no error if there are no rows
Status: fixed
Found by: a developer (a model), fixing Z1320
Test: `MovedCallsTest.aNegativeCountThatIsLookedUpFailsThoughThereAreNoRows`

`LIMIT (SELECT -1)` over no rows returned none, where PostgreSQL fails with 2201W. The count was tested only on the rows that it limits.
`CheckRowCounts` now also tests it inside its subquery, which runs whether or not there are rows. The test was seen to fail first. No tester has tried the fix.

The rest of this bug is a documented difference: [Z3561](Z3561-negative-count-behind-a-condition.md).
