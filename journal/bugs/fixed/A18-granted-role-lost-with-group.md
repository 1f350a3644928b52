# A18. A granted role is lost on leaving its LDAP group
Status: fixed
Found by: an independent tester (a model), on access
Test: `DirectoryUsersTest.aRoleThatAnAdministratorAlsoGrantedOutlastsTheGroup`

A role that a user already had from the directory stayed marked as the directory's when an administrator granted it. `GRANT` now removes that mark.
