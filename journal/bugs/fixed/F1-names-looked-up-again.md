# F1. A job or a rerun looks its names up again, and empties another table

Status: fixed
Found by: an independent tester (a model), on a reviewer's suspicions
Test: `JobNamesTest.aJobWhoseSchemaWasRevokedDoesNotResumeInAnother`, `JobNamesTest.aScheduleDoesNotCallTheFunctionThatItsOwnHid`, `RebindingTest.aStatementThatRunsAgainDoesNotFindTheTableThatItsOwnHid`

With `st` in two schemas of the search path, a `REVOKE`, a `GRANT` or a `DROP TABLE` made a resumed job, a schedule or a repeated
statement empty the other one. Each bound its text anew, along a path that was filtered by the privileges of the moment.

`Names` now writes the usable path, and the schema in which each table, view and function was found, to a `MeaningLog`. Every
later binding looks only there: a job stores the log's `Meanings` in its definition, and `Rerun` keeps the log. So the statement
fails with 42501, 42P01 or 42883 instead. A name that no binding has met, such as a function in a new column default, is looked
for along the recorded path.

Oids were rejected, since a schedule's source may be made anew each night. A job of the earlier release takes its path from its
pinned snapshot. A schedule has none, and takes it at its next run or at `REASSIGN OWNED`.

Cost: a schedule no longer moves to a table that is later made in an earlier schema of its path.
