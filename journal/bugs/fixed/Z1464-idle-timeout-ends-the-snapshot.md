# Z1464. PostgreSQL's idle timeout ends a statement's snapshot
Status: fixed
Found by: an independent tester (a model), on a server with `idle_in_transaction_session_timeout`
Test: `PostgresCatalogTest.aSnapshotIsNotSubjectToTheServersIdleTimeout`

The server ended the idle session that had exported the snapshot. A scan that began later failed with "invalid snapshot identifier", and a job did not finish until the timeout was lifted. No release had this.

**Fix.** Our transactions turn that timeout off, as `pg_dump` does.
