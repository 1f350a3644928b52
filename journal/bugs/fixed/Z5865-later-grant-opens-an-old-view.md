# Z5865. A later grant opens a view as it was before it was narrowed
Status: fixed
Found by: an independent tester (a model), on row policies and column grants
Test: `WithdrawnAccessTest.aLaterGrantDoesNotOpenAViewAsItWasBefore`

An administrator replaced a view to mask a column, and then granted it. A `REPEATABLE READ` transaction that was already open took the view from its snapshot and the grant from the newest catalog, and so read the unmasked column.

**Fix.** If the snapshot does not give the privilege, `StaleViews` fails the statement with 40001 unless the view, and each view and function below it, is unchanged.
Jobs are left out: their submitter had the privilege in their snapshot, and only an administrator can hand one on. For tables and materialized views, see [Z6606](Z6606-later-grant-opens-old-rows.md).

No tester has tried to break the fix yet.
