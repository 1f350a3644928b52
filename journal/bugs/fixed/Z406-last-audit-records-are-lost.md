# Z406. A killed coordinator loses the last audit records of logins, free queries and running statements

Status: fixed
Found by: an independent tester (a model), on what the manual admits
Test: `AuditLogTest.aLoginsRecordOutlivesItsCoordinator`, `AuditRecoveryTest.eachReadOfATableHasOneRecordAfterAKill`, `AuditLogTest.onlyAnAdministratorReadsATableWhileTheStoreTakesNoRecord`

What [K19](K19-changes-without-audit-records.md) and [Z405](Z405-paid-statements-without-audit-records.md) leave: the last 10 s of logins and of statements that neither changed
anything nor paid, and the records of statements and cursors that had not ended. So is any record that a silent store had not taken, and past 32 MB such records are dropped.

**Fix.** A login stores its record before it succeeds, and a statement stores a start record before its first row: see [the audit trail](../../audit-trail.md).
A statement that reads no table, changes nothing and pays for nothing can still lose its record.
