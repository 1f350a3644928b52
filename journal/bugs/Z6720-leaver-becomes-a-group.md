# Z6720. A leaver's name becomes a group
Status: open
Found by: an independent tester (a model), in a run of its own
Test: `TokenUsersTest.aLeaverIsNoGroup`

A user who is set to `NOLOGIN` counts as a group, so a token with a group of that name gains their roles. Revoke a leaver's roles.

**Cause.** A role that cannot log in is taken for a group, and nothing records that it was a user.

No fix has been tried.
