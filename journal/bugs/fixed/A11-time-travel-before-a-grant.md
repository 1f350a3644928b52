# A11. FOR SYSTEM_TIME AS OF reads what was removed before the grant
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aGrantDoesNotReachIntoThePast`

An owner dropped a column and then shared the table, and the new reader got the column from the table's past. Only today's privileges were checked.

Anyone but the owner now also needs to have been a reader at that time. `PastPrivileges` follows the entries of the table, its schema and the user's
roles back through the catalog's log. That costs a binary search of the log, and a read for each change of those entries since. A role that has been
dropped no longer counts.
