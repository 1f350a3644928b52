# Z6606. A later grant shows an open transaction rows that were removed before it
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `WithdrawnAccessTest.aLaterGrantOpensNoRowsThatWereRemovedBeforeIt`

A `REPEATABLE READ` transaction read a materialized view as it was before it was masked and then granted, and a table's deleted rows.

**Cause.** The fix of [Z5865](Z5865-later-grant-opens-an-old-view.md) looked only at plain views.

**Fix.** If the snapshot does not give the privilege, the statement fails with 40001 unless each stored table and materialized view that it reaches has the same content as then. The test was seen to fail first.
A table with policies always fails, since joining the role of a policy would otherwise add rows in the middle of the transaction.

**Cost.** Such a transaction must start again even if rows were only added.
