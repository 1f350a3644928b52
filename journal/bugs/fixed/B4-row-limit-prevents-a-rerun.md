# B4. `UPDATE ... RETURNING` through asyncpg's `fetchval` or `fetchrow` is not run again after a conflict
Status: fixed
Found by: an independent tester (a model), on real drivers
Test: `MessageOrderTest.aWriteWithARowLimitRunsAgainAfterAConflict`

asyncpg's `fetchval` executes with a limit of one row. The cursor had then not seen its end, so the row was sent before the commit, and a conflict could not be run again: 29 of 40 updates failed with 40001.
A write is whole before its first row, so it now commits whenever Sync follows and the rows within the limit are held.
