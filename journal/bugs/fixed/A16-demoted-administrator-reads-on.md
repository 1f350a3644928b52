# A16. A demoted administrator's cursor goes on reading the audit
Status: fixed
Found by: an independent tester (a model), on access
Test: `LentPrivilegesTest.aDemotedAdministratorFetchesNoMoreOfOthersRecords`

An administrator's sight of the system tables was no need of the statement, so nothing checked it again. It now is one, and a demotion stops such a
cursor, statement or job as any revocation does.
