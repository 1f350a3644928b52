# A13. A view that changes owner inside a transaction escapes the audit and REVOKE
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aViewThatChangesOwnerInATransactionIsAuditedAndRevoked`

A need that the committed catalog did not meet was forgotten, since it could not be watched from outside the transaction. One set served for both the
watch and the record, so the table under the view was missing from the audit, and a cursor outlived a REVOKE.

The two sets are now separate, and every need is recorded. In a transaction with changes, a view's need is also watched for the owner that the
transaction sees.
