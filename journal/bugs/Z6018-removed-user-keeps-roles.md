# Z6018. A user who is removed at the issuer keeps their access
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `TokenUsersTest.aTokenFromBeforeItsUserWasDroppedIsRefused`

A user who is removed at the token's issuer keeps their connections, roles and schedules, and `DROP USER` does not keep out a valid token. Use `NOLOGIN`.

**Cause.** A token is checked only at login, and its groups never lapse.

No fix has been tried.
