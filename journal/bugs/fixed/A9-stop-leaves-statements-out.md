# A9. A stopped coordinator leaves its running statements out of the audit
Status: fixed
Found by: an independent tester (a model), on access
Test: `AuditRecoveryTest.aStopRecordsTheStatementsThatItEnds`

After SIGTERM, running statements and open cursors had no record, and their cost was missing from `system.query_history`. The coordinator saved its
records before its sessions had ended.

It now ends every session, the console's too, and waits up to 3 s for their statements. It records those that are left as failed with 57P01, unless
they are inside a commit, which has its own record. Only then does it save usage and records.
