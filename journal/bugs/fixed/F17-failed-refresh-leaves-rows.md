# F17. A refresh that fails leaves the joined tables' rows in the store

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `MaterializedViewsTest.aRefreshThatFailsLeavesNoStagedRows`

The staged rows were deleted only after a success, so an erasure missed that copy for a day.

`Refresh` now stops its plan and deletes them however it ends. If its coordinator dies, or the store refuses, they still wait a
day for the collection.
