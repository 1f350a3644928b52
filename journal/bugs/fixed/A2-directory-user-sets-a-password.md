# A2. A directory user can leave the directory's control for good
Status: fixed
Found by: an independent tester (a model), on access
Test: `DirectoryUsersTest.onlyAnAdministratorGivesThemAPassword`

A user who logged in by LDAP set a password of their own, after which the directory was never asked again. Now a user may change a password, but only
an administrator may give one to a role that has none. Passwords that were set this way before stay, since they cannot be told from an
administrator's.
