# Z405. An acknowledged statement that paid for calls has no audit record after a crash

Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `AuditRecoveryTest.eachAcknowledgedStatementThatPaidOrActedHasOneRecordAfterAKill`

[K19](K19-changes-without-audit-records.md) saved only the records of statements that commit. In the test a coordinator was killed after a query, a cursor, a failed query and a
rolled-back write that had all called a model, a `COPY` to a file and a `pg_terminate_backend`. The audit had none of the six.

Such a statement now puts its record in a file of its coordinator's own (`KeptRecords`) before its client hears of its end. The same goes for `CANCEL QUERY`.
Statements that end together share one write. Another coordinator saves what a lost one's file holds, once, by K19's bookkeeping. The first fix used a commit to the catalog, which caused
[Z433](Z433-paid-queries-hold-up-writers.md).

It waits 5 s at most, 0.5 s if it was cancelled, and not at all for a store that is known to be silent. It then ends as it would have, with a warning, and
the record stays queued. Failing it would throw away answers that the client already has. What is still lost is [Z406](Z406-last-audit-records-are-lost.md).

**Cost.** One write to the store for each such statement, and a listing by each coordinator every 10 s.
