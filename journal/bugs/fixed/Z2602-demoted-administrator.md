# Z2602. A demoted administrator keeps their locations and models
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `WithdrawnAccessTest.aDemotedAdministratorKeepsNothingThatTheyDefined`, `OldEntriesTest.onlyAnOwnerWhoIsNoAdministratorKeepsAGrant`

Whoever defined a model or a location owned it. After `NOSUPERUSER` they could still use and grant it, `REVOKE` did nothing, and `REASSIGN OWNED` gave it to an analyst.
Both now belong to `pg_database_owner`, which stands for the administrators. The upgrade does the same to existing ones. An owner who is no administrator, or has members, gets a grant that can be revoked, since their jobs would otherwise fail.

An independent tester (a model) then tried a few statements, and found no fault.
