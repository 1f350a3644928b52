# G7. A cursor goes on calling after an error has aborted its transaction
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `SavepointsTest.anErrorStopsTheCursorsThatCanNeverBeReadAgain`

An error inside `BEGIN` only set the transaction's status, and cursors were closed at its end. One that calls while idle went on at the full quota, though nobody could read it.

`TransactionBlock.fail` now stops the portals made since the last savepoint. Earlier ones stay, since `ROLLBACK TO` makes them readable again. The stopped ones keep their names
until the rollback, so that using one gives 25P02 as in PostgreSQL. It costs nothing.
