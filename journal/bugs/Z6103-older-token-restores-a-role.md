# Z6103. An older token undoes a newer one's groups
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `TokenUsersTest.anOlderTokenDoesNotBringBackARoleThatANewerOneLacks`

A login with an older token that is still valid brings back a removed role, or revokes a new one. Keep tokens short-lived.

**Cause.** The groups of the latest login are stored, whenever its token was issued. Z6057 is the same bug.

No fix has been tried.
