# K19. Acknowledged changes have no audit record after a crash (also P9)
Status: fixed
Found by: independent testers (models), on what the manual admits and on the promises
Test: `AuditRecoveryTest.eachAcknowledgedChangeHasOneRecordAfterAKill`, `AuditLogTest.aCommitsRecordIsSavedOnceThoughItsCoordinatorWasTakenForLost`, `RecordBookTest`

A `GRANT` or a `DELETE` took effect, its coordinator was killed, and `system.audit` had nothing. Records waited in memory for up to 10 s.

A commit now puts the unsaved records of its transaction's statements, other than queries, in its own catalog entry. So do a job's commit and the job
commands. The next append to the table of records deletes those copies in the same commit. The copies of a coordinator that is gone, or that does not
answer a reader, are appended by another.

That coordinator may be alive, with the same records in its queue. So the catalog also says, for each process, how far its queue is saved and which
later records another has adopted (`RecordBook`). Every append conflicts if that has changed. Dropping a record from memory once its commit succeeds
would have been simpler, but after 08007 nobody knows whether it did.

Each commit's entry grows by about 0.5 kB and its statements' texts, which stay in the catalog's log for as long as it is kept. A transaction with
over 1 MB of records saves them before it commits. The copies do not count against the catalog's size limit, or a full catalog would refuse the `DROP`
that frees it. A kill still loses the last 10 s of queries and logins.
