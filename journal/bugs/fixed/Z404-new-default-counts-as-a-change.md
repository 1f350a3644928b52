# Z404. ADD COLUMN with a default fails a job that deletes, if its source was truncated

Status: fixed
Found by: a lead of an independent tester (a model), on jobs that lose races
Test: `OvertakenJobsTest.aNewColumnsDefaultIsNoChangeOfARow`, `OvertakenJobsTest.aJobDoesNotDeleteARowThatHasLeftItsNewDefault`

A job deleted the rows that a staging table named. Meanwhile that was truncated, and the target got a column with a default. The job failed with 40001, "both changes
touch the same rows", as did a `MERGE` that deletes. Updates were right.

For a deletion every column counts, and the target at `SUBMIT` was read with NULL in the new one. So each row looked changed, and no present source could confirm it.

`ADD COLUMN` now records its default as a property of the table, and the comparison reads the old rows with that. Using the column's present default would have been
simpler, but an `UPDATE` followed by `SET DEFAULT` would then pass for no change. A default that gives another value each time, such as `now()`, still counts as a
change, since the value that a row was given is not kept.
