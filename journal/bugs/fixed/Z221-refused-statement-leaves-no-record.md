# Z221. A statement that a failed transaction refuses leaves no audit record
Status: fixed
Found by: a developer (a model), following up a tester's lead
Test: `AuditRecoveryTest.aStatementThatAFailedTransactionRefusesIsRecorded`

The 25P02 came before the statement's record was begun, and the test found none. The session now records it, unless it is of a kind that is never recorded.
