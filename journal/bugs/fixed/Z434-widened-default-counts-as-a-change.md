# Z434. A job that deletes still fails if a new column with a default then changes its type

Status: fixed
Found by: an independent tester (a model), on the fix of Z404
Test: `OvertakenJobsTest.aNewColumnsDefaultIsNoChangeInAnotherTypeEither`

A change of type gives a column a new id, and [Z404](Z404-new-default-counts-as-a-change.md)'s record of its first default went with the old one. The test's job failed with 40001.
The record now moves to the new id, with a cast through the old type.
